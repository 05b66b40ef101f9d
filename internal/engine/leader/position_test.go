package leader_test

import (
	"fmt"
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

func TestOnlyPositionsPastTheEndOfTheirEpochAreRefused(t *testing.T) {
	const oldEpoch, newEpoch = metadata.FirstLogEpoch, 70
	f := leadertest.New(t, "a")
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: newEpoch, StartOffset: 1}}
	f.Metadata.Restore(cluster)
	submitAppend(f, "a", "kept")
	submitAppend(f, "a", "replacement")
	f.Commit()

	for request, isDiscarded := range map[nodeapi.ReadRequest]bool{
		{LogEpoch: oldEpoch, Offset: 1}: false, {LogEpoch: newEpoch, Offset: 2}: false,
		{Offset: 1}: false, {Offset: 2}: true, {Offset: 2, Tailing: true}: true,
		{LogEpoch: oldEpoch, Offset: 2}: true, {LogEpoch: newEpoch + 1, Offset: 1, Tailing: true}: true,
	} {
		request.TenantID = cluster.Tenants[0].Id
		var result nodeapi.ReadResult
		var failure *fairlogv1.Failure
		f.Set.Read(request, func(r nodeapi.ReadResult, f *fairlogv1.Failure) { result, failure = r, f })
		f.Commit()
		if isDiscarded != (failure.GetReason() == fairlogv1.Reason_POSITION_DISCARDED) || result.LogEpoch != newEpoch {
			t.Errorf("%+v: log epoch %d, failure %v, expected isDiscarded=%t", request, result.LogEpoch, failure, isDiscarded)
		}
	}

	appendAtEnd := func(logEpoch uint64) *attempt {
		defer f.Commit()
		return submitAppend(f, "a", "conditional", func(request *nodeapi.Append) {
			request.HasExpectedOffset, request.ExpectedOffset, request.LogEpoch = true, 2, logEpoch
		})
	}
	expectOutcome(t, "POSITION_DISCARDED", appendAtEnd(oldEpoch))
	expectOutcome(t, "POSITION_DISCARDED", appendAtEnd(0))
	expectOutcome(t, "stored", appendAtEnd(newEpoch))
}

func TestBareExpectedOffsetOfADeletedLogIsRefused(t *testing.T) {
	f := leadertest.New(t, "a")
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Tenants[0].AmbiguousEndOffset = 3
	f.Metadata.Restore(cluster)
	appendAt := func(offset uint64, changes ...func(*nodeapi.Append)) *attempt {
		defer f.Commit()
		return submitAppend(f, "a", fmt.Sprint(offset), append(changes, func(request *nodeapi.Append) {
			request.HasExpectedOffset, request.ExpectedOffset = true, offset
		})...)
	}
	setPipeline := func(pipeline *nodeapi.Pipeline) func(*nodeapi.Append) {
		return func(request *nodeapi.Append) { request.Pipeline = pipeline }
	}
	useStream, useForwarder := setPipeline(&nodeapi.Pipeline{HasOneClient: true}), setPipeline(&nodeapi.Pipeline{})
	expectOutcome(t, "stored", appendAt(0, useStream))
	expectOutcome(t, "POSITION_DISCARDED", appendAt(1), appendAt(1, setPipeline(&nodeapi.Pipeline{HasOneClient: true})))
	expectOutcome(t, "stored", appendAt(1, useStream))
	expectOutcome(t, "duplicate", appendAt(1))
	expectOutcome(t, "stored", appendAt(2, useForwarder, setAfterKey("1")))
	expectOutcome(t, "POSITION_DISCARDED", appendAt(3, useStream), appendAt(3, useForwarder))
	expectOutcome(t, "stored", appendAt(3, func(request *nodeapi.Append) { request.LogEpoch = metadata.FirstLogEpoch }))
	expectOutcome(t, "stored", appendAt(4))
}
