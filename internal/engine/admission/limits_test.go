package admission_test

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/admission"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestLimitRateDelaysPointAppendsAndThenRefusesThem(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 100_000, LimitRate: 100_000})
	queuedBytes := 0
	for ; !tenant.CheckPoint(f.now, queuedBytes, queuedBytes).IsRefused(); queuedBytes += 1000 {
		f.enqueuePoints(tenant, f.manualGroup, 1, 1000)
	}
	if retryAfter := tenant.CheckPoint(f.now, queuedBytes, queuedBytes).RetryAfter; queuedBytes != 101_000 || retryAfter.Milliseconds() != 385 {
		t.Errorf("refused behind %d bytes for %v, expected 101000 and 385ms", queuedBytes, retryAfter)
	}
	if burstBytes, laterBytes := f.runRounds(time.Millisecond), f.runRounds(505*time.Millisecond); burstBytes != 26_000 || laterBytes != 50_000 {
		t.Errorf("admitted %d bytes at once and %d in half a second, expected 26000 and 50000", burstBytes, laterBytes)
	}
}

func TestBurstOfLimitRateDoesNotDependOnTheLatencyTarget(t *testing.T) {
	f := newFixture()
	f.scheduler.SetLatencyTarget(time.Second)
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 100_000, LimitRate: 100_000})
	f.enqueuePoints(tenant, f.manualGroup, 100, 1000)
	if actual := f.runRounds(time.Millisecond); actual != 26_000 {
		t.Errorf("admitted %d bytes of point appends at once, expected 26000", actual)
	}
	first, second := tenant.AcceptUpload(f.now, &admission.Upload{Cost: 70_000}), tenant.AcceptUpload(f.now, &admission.Upload{Cost: 70_000})
	if first.IsRefused() || !second.IsRefused() {
		t.Errorf("refusals of two uploads of 700 ms each = %+v and %+v, expected only the second", first, second)
	}
}

func TestQueueIsRefusedOnlyOnceItHasProvedTooSlow(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 1e6})
	f.isBlocked = true
	f.enqueuePoints(tenant, f.manualGroup, 1000, 1000)
	f.runRounds(200 * time.Millisecond)
	if refusal := tenant.CheckPoint(f.now, 1e6, 1e6); refusal.IsRefused() {
		t.Errorf("a new backlog was refused: %+v", refusal)
	}
	f.runRounds(100 * time.Millisecond)
	if actual := tenant.CheckPoint(f.now, 800e3, 800e3).RetryAfter; actual != 400*time.Millisecond {
		t.Errorf("retry hint of a queue of 800ms = %v, expected 400ms", actual)
	}
	if refusal := tenant.CheckPoint(f.now, 700e3, 700e3); refusal.IsRefused() {
		t.Errorf("a queue of 700ms was refused: %+v", refusal)
	}
}

func TestFullQueuesAreBoundedAndLeaveRoomForAnotherTenant(t *testing.T) {
	f := newFixture()
	nodeBytes := 0
	for index := range 200 {
		tenant, tenantBytes := f.credits.AddTenant(admission.Share{}), 0
		for ; nodeBytes < 1<<30 && !tenant.CheckPoint(f.now, tenantBytes, nodeBytes).IsRefused(); tenantBytes += 4096 {
			nodeBytes += 4096
		}
		if tenantBytes < 64<<10 || index < 10 && tenantBytes < 2<<20 || tenantBytes > 11<<20 {
			t.Fatalf("tenant %d could queue %d bytes", index, tenantBytes)
		}
	}
	if maxBytes := 96<<20 + 200*68<<10; nodeBytes > maxBytes {
		t.Errorf("the node queued %d bytes, expected at most %d", nodeBytes, maxBytes)
	}
}

func TestExpiredAppendsDoNotUseTheTenantsRate(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{LimitRate: 4000})
	for range 100 {
		tenant.EnqueuePoint(&admission.Item{Cost: 100, ArrivedAt: f.now, Deadline: f.now + time.Millisecond, Owner: f.manualGroup})
	}
	f.enqueuePoints(tenant, f.manualGroup, 1, 100)
	if f.runRounds(100 * time.Millisecond); f.scheduler.HasQueuedItems() {
		t.Error("an append still waits behind the expired ones")
	}
}

func TestRemovedLimitReleasesTheQueue(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{LimitRate: 1})
	f.enqueuePoints(tenant, f.manualGroup, 3, 1000)
	limitedBytes := f.runRounds(10 * time.Millisecond)
	tenant.SetShare(largeShare)
	if releasedBytes := f.runRounds(10 * time.Millisecond); limitedBytes != 1000 || releasedBytes != 2000 {
		t.Errorf("admitted %d bytes under the limit and %d after it, expected 1000 and 2000", limitedBytes, releasedBytes)
	}
}

func TestLimitRateOfPointAppendsDoesNotRefuseAnUpload(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{LimitRate: 1000})
	f.enqueuePoints(tenant, f.manualGroup, 1, 60_000)
	f.runRound()
	point, upload := tenant.CheckPoint(f.now, 0, 0), tenant.AcceptUpload(f.now, &admission.Upload{Cost: uploadBytes})
	if !point.IsRefused() || upload.IsRefused() {
		t.Errorf("refusals of a point append and an upload = %+v and %+v, expected only the first", point, upload)
	}
}

func TestLoweredLimitDoesNotTurnAnAllowedBurstIntoDebt(t *testing.T) {
	f := newFixture()
	tenant := f.credits.AddTenant(admission.Share{GuaranteedRate: 10e6, LimitRate: 10e6})
	f.enqueuePoints(tenant, f.manualGroup, 1000, 1000)
	f.runRounds(50 * time.Millisecond)
	tenant.SetShare(admission.Share{GuaranteedRate: 1000, LimitRate: 1000})
	if refusal := tenant.CheckPoint(f.now, 0, 0); refusal.IsRefused() {
		t.Errorf("the first append under the new limit was refused: %+v", refusal)
	}
}

func TestInitialWindowOfALimitedTenantIsNotRefused(t *testing.T) {
	const queuedBytes = fairlogv1.InitialWindowBytes - 1000
	f := newFixture()
	refusal := f.credits.AddTenant(admission.Share{GuaranteedRate: 100_000, LimitRate: 100_000}).CheckPoint(f.now, queuedBytes, queuedBytes)
	knownissue.ExpectFailure(t, "stream-within-window-is-throttled", refusal.IsRefused(), "refusal = %+v, expected none", refusal)
}
