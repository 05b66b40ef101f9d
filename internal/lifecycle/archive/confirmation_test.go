package archive

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// auditChain returns the first error of the audits of all pages of the listing.
func auditChain(chain LogChain) error {
	for after := ""; ; {
		ranges, nextAfter, err := chain.FindUnlistedRanges(after)
		if err == nil {
			_, err = chain.ConfirmChain(ranges...)
		}
		if after = nextAfter; err != nil || after == "" {
			return err
		}
	}
}

func TestAuditFindsAMissingSegmentBesideAnUncommittedUploadOfItsSequenceNumber(t *testing.T) {
	const segmentCount = objectstore.MaxPageSize + 100
	requestCount, memory := 0, new(objectstore.Memory)
	bucket := objectstore.Faulty{Bucket: memory, DrawFault: func() objectstore.Fault { requestCount++; return objectstore.NoFault }}
	chain, end := putChain(t, bucket, segmentCount)
	logChain := LogChain{Archive: chain.Archive, Tenant: testTenant, Log: &groupstate.Log{
		TenantID: testTenant.Id, EndOffset: end.Offset,
		Archive: &groupstate.Archive{Head: chain.Head, Chained: groupstate.Progress{End: end}, LocalStart: end},
	}}
	requestCount = 0
	requireNoError(t, auditChain(logChain))
	if maxCount := segmentCount/linkFanout + 12; requestCount > maxCount {
		t.Errorf("the audit of %d segments made %d requests, expected at most %d", segmentCount, requestCount, maxCount)
	}
	// The first page ends at about the sequence number 100.
	for _, sequence := range []uint64{2, 16, 50, 99, 100, 101, 102, 256, 700, segmentCount - linkFanout, segmentCount - 1} {
		id := groupstate.SegmentID{LogEpoch: 1, Sequence: sequence}
		name := chain.Archive.root + chain.getName(id)
		content, err := memory.GetSuffix(name, maxFrameBytes)
		requireNoError(t, err)
		requireNoError(t, memory.Delete(name))

		previous := chain
		previous.Head, id.Nonce = groupstate.SegmentID{LogEpoch: 1, Sequence: sequence - 1}, 1
		builder, part, partEnd := buildPart(t, logstore.Boundary{Offset: sequence - 1})
		_, err = previous.PutSegment(id, builder, part, partEnd)
		requireNoError(t, err)

		err = auditChain(logChain)
		if gap, isGap := errors.AsType[*GapError](err); !isGap || gap.StartOffset != sequence-1 || gap.EndOffset != sequence {
			t.Errorf("without segment %d the audit returns %v, expected a gap at offset %d", sequence, err, sequence-1)
		}
		requireNoError(t, memory.Put(name, content))
		requireNoError(t, memory.Delete(chain.Archive.root+chain.getName(id)))
	}
}
