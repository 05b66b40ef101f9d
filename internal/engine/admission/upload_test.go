package admission_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

const uploadBytes = 8 << 20

// enqueueUploads returns the number of uploads that were accepted.
func (f *fixture) enqueueUploads(tenant *admission.Tenant, uploadCount int) (acceptedCount int) {
	for range uploadCount {
		if upload := (&admission.Upload{Cost: uploadBytes, Owner: tenant}); !tenant.AcceptUpload(f.now, upload).IsRefused() {
			upload.Enqueue()
			acceptedCount++
		}
	}
	return acceptedCount
}

func (f *fixture) startUploads() (started []*admission.Upload) {
	f.scheduler.StartRound(f.now)
	for upload := f.scheduler.StartUpload(); upload != nil; upload = f.scheduler.StartUpload() {
		started = append(started, upload)
	}
	return started
}

func TestOneTenantsUploadsDoNotDelayTheStartOfAnothers(t *testing.T) {
	for name, test := range map[string]struct{ sentBytes, expectedCount int }{"slow": {0, 8}, "fast": {1 << 20, 4}} {
		f := newFixture()
		importer, startedCount := f.credits.AddTenant(admission.Share{}), 0
		if actual := f.enqueueUploads(importer, 100); actual != 64 {
			t.Errorf("%d uploads were accepted, expected 64", actual)
		}
		for range 10 {
			for _, upload := range f.startUploads() {
				upload.EnqueueChunk(&admission.Item{Cost: test.sentBytes})
				startedCount++
			}
			f.now += time.Second
		}
		f.enqueueUploads(f.credits.AddTenant(admission.Share{}), 1)
		if otherCount := len(f.startUploads()); startedCount != test.expectedCount || otherCount != 1 {
			t.Errorf("%s importer: started %d of its uploads and %d of another tenant, expected %d and 1",
				name, startedCount, otherCount, test.expectedCount)
		}
	}
}

func TestGrantsOfManyUploadsAreBounded(t *testing.T) {
	f := newFixture()
	for range 1000 {
		f.enqueueUploads(f.credits.AddTenant(admission.Share{}), 1)
	}
	if actual := len(f.startUploads()); actual != 32 {
		t.Errorf("%d uploads started at once, expected 32", actual)
	}
	for f.scheduler.HasQueuedItems() && f.now < time.Minute {
		f.now += time.Second
		f.startUploads()
	}
	if actual := f.scheduler.GetGrantBytes(); actual != 128<<10 {
		t.Errorf("grant of each of 1000 started uploads = %d, expected 128 KiB", actual)
	}
}

func TestUploadsStartInProportionToWeight(t *testing.T) {
	f := newFixture()
	startedCounts := map[uint32]int{}
	weights := map[*admission.Tenant]uint32{}
	for index := range uint32(400) {
		weight := 1 + 2*(index%2)
		tenant := f.credits.AddTenant(admission.Share{Weight: weight})
		weights[tenant] = weight
		f.enqueueUploads(tenant, 64)
	}
	for range 250 {
		for _, upload := range f.startUploads() {
			startedCounts[weights[upload.Owner.(*admission.Tenant)]]++
			upload.Release(0)
		}
	}
	if ratio := float64(startedCounts[3]) / float64(startedCounts[1]); ratio < 2.8 || ratio > 3.2 {
		t.Errorf("started uploads by weight = %v, expected a ratio of 3", startedCounts)
	}
}

func TestLimitRateRefundsWhatAnUploadDidNotSend(t *testing.T) {
	for unusedCost, expected := range map[int]time.Duration{0: 7750 * time.Millisecond, uploadBytes: 0} {
		f := newFixture()
		tenant := f.credits.AddTenant(admission.Share{LimitRate: 1 << 20})
		first := &admission.Upload{Cost: uploadBytes}
		tenant.AcceptUpload(f.now, first)
		first.Release(unusedCost)
		if actual := tenant.AcceptUpload(f.now, &admission.Upload{Cost: 1}).RetryAfter; actual.Round(time.Millisecond) != expected {
			t.Errorf("retry hint after a refund of %d = %v, expected %v", unusedCost, actual, expected)
		}
	}
}
