package leader_test

import (
	"slices"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// recordingSubscriber lists the key of each append that it receives, and "end".
type recordingSubscriber struct{ events []string }

func (r *recordingSubscriber) AcceptAppends(stored []byte, _ groupstate.TimeCuts) bool {
	appends, err := record.SplitVerified(stored)
	for _, accepted := range appends {
		r.events = append(r.events, string(accepted.Key))
	}
	return err == nil
}

func (r *recordingSubscriber) EndSubscription() { r.events = append(r.events, "end") }

func (r *recordingSubscriber) expectEvents(t *testing.T, expected ...string) {
	t.Helper()
	if !slices.Equal(r.events, expected) {
		t.Errorf("events = %q, expected %q", r.events, expected)
	}
}

func subscribeToTenant(f *leadertest.Fixture, name string, changes ...func(*nodeapi.SubscribeRequest)) (*recordingSubscriber, func()) {
	tenant, subscriber := f.Metadata.GetTenantByName(name), new(recordingSubscriber)
	request := nodeapi.SubscribeRequest{TenantID: tenant.Id, LogEpoch: metadata.GetClientLogEpoch(tenant)}
	for _, change := range changes {
		change(&request)
	}
	return subscriber, f.Set.Subscribe(request, subscriber)
}

func TestSubscriberReceivesItsTenantsAppendsOnceTheyCommit(t *testing.T) {
	f := leadertest.New(t, "a", "b")
	canceled, cancel := subscribeToTenant(f, "a")
	cancel()
	active, cancel := subscribeToTenant(f, "a")
	withoutEpoch, _ := subscribeToTenant(f, "a", func(request *nodeapi.SubscribeRequest) { request.LogEpoch = 0 })
	submitAppend(f, "a", "first")
	submitAppend(f, "b", "other")
	submitAppend(f, "a", "second")
	f.Set.RunRound(f.Loop.Now())
	active.expectEvents(t)
	f.Commit()
	cancel()
	active.expectEvents(t, "first", "second")
	withoutEpoch.expectEvents(t, "end")
	canceled.expectEvents(t)
	expectIdle(t, f)
}

func TestSubscriptionEndsWhereAReadWouldNeedABarrierOrFail(t *testing.T) {
	deletion := &metadatapb.Command{Operation: &metadatapb.Command_DeleteTenant{DeleteTenant: &fairlogv1.DeleteTenantRequest{Name: "a"}}}
	for name, interrupt := range map[string]func(*leadertest.Fixture){
		"commit after 100 ms": func(f *leadertest.Fixture) { f.Loop.Advance(100 * time.Millisecond) },
		"deletion":            func(f *leadertest.Fixture) { f.ChangeMetadata(deletion) },
	} {
		t.Run(name, func(t *testing.T) {
			f := leadertest.New(t, "a")
			subscriber, _ := subscribeToTenant(f, "a")
			submitAppend(f, "a", "key")
			f.Set.RunRound(f.Loop.Now())
			interrupt(f)
			f.ApplyProposals()
			subscriber.expectEvents(t, "end")
		})
	}
}

func TestSubscriberJoinsBehindTheEndOnlyWithinItsBacklog(t *testing.T) {
	f := leadertest.New(t, "a")
	for _, key := range []string{"first", "second", "third"} {
		submitAppend(f, "a", key)
	}
	f.Commit()
	subscribeBehind := func(maxBacklogBytes int) *recordingSubscriber {
		subscriber, _ := subscribeToTenant(f, "a", func(request *nodeapi.SubscribeRequest) { request.Offset, request.MaxBacklogBytes = 1, maxBacklogBytes })
		return subscriber
	}
	near, far := subscribeBehind(1000), subscribeBehind(50)
	f.Loop.Advance(100 * time.Millisecond)
	late := subscribeBehind(1000)
	submitAppend(f, "a", "fourth")
	f.Commit()
	near.expectEvents(t, "second", "third", "fourth")
	far.expectEvents(t, "end")
	late.expectEvents(t, "end")
}

func TestOneAppendIsCopiedForAtMostEightSubscribers(t *testing.T) {
	f := leadertest.New(t, "a")
	subscribers := make([]*recordingSubscriber, 9)
	for index := range subscribers {
		subscribers[index], _ = subscribeToTenant(f, "a")
	}
	submitAppend(f, "a", "key")
	f.Commit()
	subscribers[7].expectEvents(t, "key")
	subscribers[8].expectEvents(t, "end")
}
