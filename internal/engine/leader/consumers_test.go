package leader_test

import (
	"fmt"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

// changeAttempt has the result of a change of a consumer, once it has one.
type changeAttempt struct {
	consumer *fairlogv1.Consumer
	outcome  string
}

// submitChange changes a consumer of the tenant "a". Its default name is "projector".
func submitChange(f *leadertest.Fixture, change nodeapi.ConsumerChange) *changeAttempt {
	if change.TenantID = f.Metadata.GetTenantByName("a").Id; change.Name == "" {
		change.Name = "projector"
	}
	a := &changeAttempt{outcome: "pending"}
	f.Loop.Post(func() {
		f.Set.ChangeConsumer(change, func(consumer *fairlogv1.Consumer, failure *fairlogv1.Failure) {
			if a.consumer, a.outcome = consumer, fmt.Sprint("generation ", consumer.GetGeneration()); failure != nil {
				a.outcome = failure.Reason.String()
			}
		})
	})
	return a
}

func (a *changeAttempt) expectOutcome(t *testing.T, expected string) {
	t.Helper()
	if a.outcome != expected {
		t.Errorf("outcome of the change = %s, expected %s", a.outcome, expected)
	}
}

func commitChange(f *leadertest.Fixture, change nodeapi.ConsumerChange) *changeAttempt {
	defer f.Commit()
	return submitChange(f, change)
}

func readConsumer(f *leadertest.Fixture) (consumer *fairlogv1.Consumer) {
	query := nodeapi.ConsumerQuery{TenantID: f.Metadata.GetTenantByName("a").Id, Name: "projector"}
	f.Loop.Post(func() {
		f.Set.ReadConsumers(query, func(consumers []*fairlogv1.Consumer, _ *fairlogv1.Failure) { consumer = consumers[0] })
	})
	f.Commit()
	return consumer
}

func TestOneOfConcurrentPutsWinsAndTheOthersWaitForItsCommit(t *testing.T) {
	f := leadertest.New(t, "a")
	first, second := submitChange(f, nodeapi.ConsumerChange{IdempotencyKey: "1"}), submitChange(f, nodeapi.ConsumerChange{IdempotencyKey: "2"})
	retry := submitChange(f, nodeapi.ConsumerChange{IdempotencyKey: "1"})
	f.Loop.RunUntilIdle()
	f.ConfirmReadRounds()
	for _, a := range []*changeAttempt{first, second, retry} {
		a.expectOutcome(t, "pending")
	}
	f.Commit()
	first.expectOutcome(t, "generation 1")
	second.expectOutcome(t, "GENERATION_MISMATCH")
	retry.expectOutcome(t, "generation 1")
	commitChange(f, nodeapi.ConsumerChange{IdempotencyKey: "1", ExpectedGeneration: 1}).expectOutcome(t, "generation 2")
	commitChange(f, nodeapi.ConsumerChange{IdempotencyKey: "1"}).expectOutcome(t, "GENERATION_MISMATCH")
}

func TestReadOfConsumersWaitsForItsBarrier(t *testing.T) {
	f, isAnswered := leadertest.New(t, "a"), false
	query := nodeapi.ConsumerQuery{TenantID: f.Metadata.GetTenantByName("a").Id, IsList: true}
	f.Loop.Post(func() {
		f.Set.ReadConsumers(query, func([]*fairlogv1.Consumer, *fairlogv1.Failure) { isAnswered = true })
	})
	if f.Loop.RunUntilIdle(); isAnswered {
		t.Fatal("the read has an answer before a majority has confirmed the leader")
	}
	if f.ConfirmReadRounds(); !isAnswered {
		t.Fatal("the read has no answer after its barrier")
	}
}

func TestFencedWorkerStaysFencedAfterADeletion(t *testing.T) {
	f := leadertest.New(t, "a")
	commitChange(f, nodeapi.ConsumerChange{}).expectOutcome(t, "generation 1")
	commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: 1}).expectOutcome(t, "generation 2")
	commitChange(f, nodeapi.ConsumerChange{IsDeletion: true, ExpectedGeneration: 1}).expectOutcome(t, "GENERATION_MISMATCH")
	commitChange(f, nodeapi.ConsumerChange{IsDeletion: true}).expectOutcome(t, "generation 0")
	commitChange(f, nodeapi.ConsumerChange{IsDeletion: true}).expectOutcome(t, "NOT_EXISTS")
	commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: 2}).expectOutcome(t, "GENERATION_MISMATCH")
	commitChange(f, nodeapi.ConsumerChange{}).expectOutcome(t, "generation 3")
}

func TestTenantHasALimitedNumberOfConsumers(t *testing.T) {
	f := leadertest.New(t, "a")
	for index := range fairlogv1.MaxConsumerCount {
		submitChange(f, nodeapi.ConsumerChange{Name: fmt.Sprint(index)})
	}
	commitChange(f, nodeapi.ConsumerChange{}).expectOutcome(t, "QUOTA_EXCEEDED")
	commitChange(f, nodeapi.ConsumerChange{Name: "7", ExpectedGeneration: 1}).expectOutcome(t, "generation 2")
	commitChange(f, nodeapi.ConsumerChange{Name: "7", IsDeletion: true})
	commitChange(f, nodeapi.ConsumerChange{}).expectOutcome(t, "generation 3")
}

func TestPositionMustBeCommitted(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "uncommitted")
	early := submitChange(f, nodeapi.ConsumerChange{Offset: 1})
	f.Loop.Advance(100 * time.Millisecond)
	f.Commit()
	early.expectOutcome(t, "OFFSET_OUT_OF_RANGE")
	commitChange(f, nodeapi.ConsumerChange{Offset: 1, LogEpoch: 99}).expectOutcome(t, "POSITION_DISCARDED")
	commitChange(f, nodeapi.ConsumerChange{Offset: 1}).expectOutcome(t, "generation 1")
}

func TestNewEpochDiscardsALaterPositionAndSkipsTheLostGenerations(t *testing.T) {
	const newEpoch = 70
	f := leadertest.New(t, "a")
	for index := range 3 {
		submitAppend(f, "a", fmt.Sprint(index))
	}
	f.Commit()
	commitChange(f, nodeapi.ConsumerChange{Offset: 2})
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Version++
	cluster.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: newEpoch, StartOffset: 1}}
	f.Metadata.Restore(cluster)
	if c := readConsumer(f); c.GetDiscardedOffset() != 1 || c.LogEpoch != metadata.FirstLogEpoch || c.Offset != 2 || c.Lag != 2 {
		t.Errorf("consumer = %v, expected offset 2 of the first epoch, discarded from offset 1, with a lag of 2", c)
	}
	commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: 1, Offset: 2, LogEpoch: metadata.FirstLogEpoch}).expectOutcome(t, "POSITION_DISCARDED")
	c := commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: 1, Offset: 1, LogEpoch: metadata.FirstLogEpoch}).consumer
	if c.GetGeneration() < 1e12 || c.LogEpoch != newEpoch || c.DiscardedOffset != nil {
		t.Errorf("consumer = %v, expected a generation above all lost ones, in epoch %d", c, newEpoch)
	}
	commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: c.Generation}).expectOutcome(t, fmt.Sprint("generation ", c.Generation+1))
}

func TestNewEpochMarksASurvivingPositionUntilTheNextPut(t *testing.T) {
	const newEpoch = 70
	f := leadertest.New(t, "a")
	for index := range 3 {
		submitAppend(f, "a", fmt.Sprint(index))
	}
	f.Commit()
	commitChange(f, nodeapi.ConsumerChange{Offset: 1})
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Version++
	cluster.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: newEpoch, StartOffset: 2}}
	f.Metadata.Restore(cluster)
	if c := readConsumer(f); c.GetDiscardedOffset() != 1 || c.LogEpoch != newEpoch || c.Offset != 1 || c.Lag != 2 {
		t.Errorf("consumer = %v, expected offset 1 of the new epoch, discarded from offset 1, with a lag of 2", c)
	}
	commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: 1, Offset: 1, LogEpoch: newEpoch})
	if c := readConsumer(f); c.DiscardedOffset != nil {
		t.Errorf("consumer after a put = %v, expected no discarded offset", c)
	}
}

func TestPutsThatAreInFlightAcrossARecoveryKeepTheDiscardedOffset(t *testing.T) {
	const newEpoch = 70
	f := leadertest.New(t, "a")
	for index := range 3 {
		submitAppend(f, "a", fmt.Sprint(index))
	}
	f.Commit()
	c := commitChange(f, nodeapi.ConsumerChange{Offset: 1}).consumer
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Version++
	cluster.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: newEpoch, StartOffset: 2}}
	f.Metadata.Restore(cluster)
	for _, offset := range []uint64{1, 2} { // A takeover, and a commit.
		commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: c.Generation, Offset: offset, LogEpoch: metadata.FirstLogEpoch})
		if c = readConsumer(f); c.GetDiscardedOffset() != offset || c.Offset != offset || c.Generation < 1e12 {
			t.Errorf("consumer = %v, expected offset %d as its discarded offset, and a generation above all lost ones", c, offset)
		}
	}
	commitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: c.Generation, Offset: c.Offset, LogEpoch: c.LogEpoch})
	if c := readConsumer(f); c.DiscardedOffset != nil {
		t.Errorf("consumer after a put of the position that was read = %v, expected no discarded offset", c)
	}
}

func TestConsumerChangesCountTowardTheLimitRate(t *testing.T) {
	f := leadertest.New(t, "a")
	update := &fairlogv1.UpdateTenantRequest{Name: "a", LimitRate: new(uint64(100_000))}
	f.ChangeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_UpdateTenant{UpdateTenant: update}})
	var last *changeAttempt
	for range 2000 {
		last = submitChange(f, nodeapi.ConsumerChange{})
	}
	f.Commit()
	last.expectOutcome(t, "THROTTLED")
}

func TestQueuedConsumerChangeEndsWithItsLeadership(t *testing.T) {
	f := leadertest.New(t, "a")
	proposed := submitChange(f, nodeapi.ConsumerChange{})
	f.Loop.RunUntilIdle()
	f.Leadership.Hold()
	queued := submitChange(f, nodeapi.ConsumerChange{ExpectedGeneration: 1})
	f.Loop.Advance(time.Millisecond)
	f.Leadership.End(0)
	proposed.expectOutcome(t, "LEADERSHIP_LOST")
	queued.expectOutcome(t, "NOT_LEADER")
}

func TestConsumersNeedFormatVersion5(t *testing.T) {
	f := leadertest.New(t, "a")
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.FormatVersion = metadata.FormatVersion4
	f.Metadata.Restore(cluster)
	commitChange(f, nodeapi.ConsumerChange{}).expectOutcome(t, "FAILED_PRECONDITION")
	cluster.FormatVersion = metadata.FormatVersion5
	f.Metadata.Restore(cluster)
	commitChange(f, nodeapi.ConsumerChange{}).expectOutcome(t, "generation 1")
	if actual, expected := f.State.MetadataVersion, f.Metadata.GetVersion(); actual != expected {
		t.Errorf("required metadata version = %d, expected %d", actual, expected)
	}
}
