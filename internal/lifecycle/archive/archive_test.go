package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

const testArchiveID = "0123456789abcdef"

var testTenant = &metadatapb.Tenant{Id: 7}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// buildPart returns a part with one append of one record, from start.
func buildPart(t *testing.T, start logstore.Boundary) (*Builder, *archivepb.Part, logstore.Boundary) {
	records := [][]byte{[]byte("payment")}
	digest, bodyBytes := record.DigestRecords(records)
	stored := record.Append{
		CommitTime: start.PreviousCommitTime + 1, Digest: digest, FirstOffset: start.Offset, FirstByte: start.Byte,
		RecordCount: 1, BodyBytes: uint32(bodyBytes),
	}
	log := groupstate.Log{LastTime: stored.CommitTime}
	builder, part := new(Builder), &archivepb.Part{
		TenantId: testTenant.Id, LogEpoch: 1, Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), PreviousOffset: start.Offset, EndOffset: start.Offset + 1,
	}
	end, err := builder.AddAppends(part, start, record.EncodeBody(stored.EncodeEnvelope(nil), records))
	requireNoError(t, err)
	builder.FlushAppends(part)
	return builder, part, end
}

func putChain(t *testing.T, bucket objectstore.Bucket, segmentCount uint64) (chain Chain, end logstore.Boundary) {
	chain = Chain{Archive: Open(bucket, testArchiveID, 1), TenantID: testTenant.Id}
	requireNoError(t, Create(bucket, testArchiveID))
	for sequence := range segmentCount {
		builder, part, nextEnd := buildPart(t, end)
		id := groupstate.SegmentID{LogEpoch: 1, Sequence: sequence + 1}
		_, err := chain.PutSegment(id, builder, part, nextEnd)
		requireNoError(t, err)
		chain.Head, end = id, nextEnd
	}
	return chain, end
}

// readHistory returns the offsets of the appends that a restore reads.
func readHistory(bucket objectstore.Bucket, packed ...Part) (offsets []uint64, err error) {
	a := Open(bucket, testArchiveID, 1)
	history, err := a.FindHistory(testTenant, packed)
	if err != nil {
		return nil, err
	}
	for block, err := range history.IterateBlocks(0) {
		if err != nil {
			return nil, err
		}
		_, appends, err := a.ReadAppends(block)
		if err != nil {
			return nil, err
		}
		offsets = append(offsets, appends[0].FirstOffset)
	}
	return offsets, nil
}

func TestSearchReadsOneManifestForEachPowerOfTheFanout(t *testing.T) {
	const segmentCount, maxRequestCount = 1000, 4
	requestCount := 0
	bucket := objectstore.Faulty{Bucket: new(objectstore.Memory),
		DrawFault: func() objectstore.Fault { requestCount++; return objectstore.NoFault }}
	chain, _ := putChain(t, bucket, segmentCount)
	for offset := range uint64(segmentCount) {
		for _, limit := range []logstore.BoundaryLimit{{Offset: offset}, {CommitTime: int64(offset) + 1}} {
			requestCount = 0
			found, err := chain.FindBlocks(limit)
			if err != nil || found.Blocks[0].Start.Offset != offset || requestCount > maxRequestCount {
				t.Fatalf("FindBlocks(%+v) = %v, error = %v, in %d requests, expected at most %d", limit, found, err, requestCount,
					maxRequestCount)
			}
		}
	}
}

func TestDamagedObjectNeverGivesOtherRecords(t *testing.T) {
	bucket := new(objectstore.Memory)
	chain, _ := putChain(t, bucket, 2)
	name := chain.Archive.root + chain.getName(chain.Head)
	original, err := bucket.GetSuffix(name, maxFrameBytes)
	requireNoError(t, err)
	undetectedCount := 0 // A frame's header has bits that do not affect its content.
	for position := range original {
		flipped := slices.Clone(original)
		flipped[position] ^= 0x10
		for _, damaged := range [][]byte{flipped, original[:position]} {
			requireNoError(t, bucket.Put(name, damaged))
			if actual, err := readHistory(bucket); err == nil {
				if undetectedCount++; undetectedCount > 4 || !slices.Equal(actual, []uint64{0, 1}) {
					t.Fatalf("damage at position %d gave the offsets %v, expected an error", position, actual)
				}
			}
		}
	}
}

func TestMissingObjectIsAnError(t *testing.T) {
	bucket := new(objectstore.Memory)
	chain, end := putChain(t, bucket, 3)
	var packed []Part
	for nonce := range uint64(2) {
		builder, part, nextEnd := buildPart(t, end)
		name := GetPackName(1, 1, nonce)
		_, err := chain.Archive.PutObject(builder, &archivepb.Manifest{Name: name, Parts: []*archivepb.Part{part}})
		requireNoError(t, err)
		packed, end = append(packed, Part{part, name}), nextEnd
	}
	if actual, err := readHistory(bucket, packed[1], packed[0]); err != nil || !slices.Equal(actual, []uint64{0, 1, 2, 3, 4}) {
		t.Errorf("offsets = %v, error = %v, expected 0 to 4", actual, err)
	}
	if _, err := readHistory(bucket, packed[1]); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error without the first pack = %v, expected ErrCorrupt", err)
	}
	for _, sequence := range []uint64{2, 1} {
		requireNoError(t, chain.Archive.DeleteObjects([]string{chain.getName(groupstate.SegmentID{LogEpoch: 1,
			Sequence: sequence})}))
		if _, err := readHistory(bucket); !errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("error without segment %d = %v, expected ErrNotFound", sequence, err)
		}
	}
}

func TestOnlyMarkedTenantsAreErased(t *testing.T) {
	bucket := new(objectstore.Memory)
	chain, _ := putChain(t, bucket, 2)
	for _, expectedCount := range []int{2, 0} {
		requireNoError(t, chain.Archive.EraseDeleted(func(uint64) bool { return false }))
		if actual, err := readHistory(bucket); err != nil || len(actual) != expectedCount {
			t.Errorf("offsets = %v, error = %v, expected %d", actual, err, expectedCount)
		}
		requireNoError(t, chain.Archive.MarkDeleted(testTenant.Id, 0))
	}
}
