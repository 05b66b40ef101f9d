package archive

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// newTrimPart returns a part that follows offset 2, and has keys of the appends that were trimmed up to offset 100.
func newTrimPart(lacksKeys bool) *archivepb.Part {
	log := groupstate.Log{Start: logstore.Boundary{Offset: 100, Byte: 10_000}, LastTime: 100}
	part := &archivepb.Part{TenantId: testTenant.Id, LogEpoch: 1, Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), PreviousOffset: 2, EndOffset: 100}
	if part.LacksKeys = lacksKeys; lacksKeys {
		part.EndOffset = 2
	}
	return part
}

func TestTrimCountsOnlyWithAllOfItsKeys(t *testing.T) {
	chain, end := putChain(t, new(objectstore.Memory), 2)
	checkLog := func(description string, startOffset, endOffset uint64, packed ...Part) *History {
		t.Helper()
		history, err := chain.Archive.FindHistory(testTenant, packed)
		requireNoError(t, err)
		if actual := history.Log; actual.Start.Offset != startOffset || actual.EndOffset != endOffset {
			t.Errorf("log with %s = %+v, expected the offsets %d to %d", description, actual, startOffset, endOffset)
		}
		return history
	}
	first, last := Part{newTrimPart(true), "first"}, Part{newTrimPart(false), "last"}
	checkLog("the first pack", 0, 2, first)
	if actual := len(checkLog("both packs", 100, 100, first, last).packed); actual != 2 {
		t.Errorf("the history has %d parts in packs, expected 2", actual)
	}

	_, err := chain.PutSegment(groupstate.SegmentID{LogEpoch: 1, Sequence: 3}, new(Builder), first.Part, end)
	requireNoError(t, err)
	checkLog("the first segment", 0, 2)
	recovered, err := chain.Archive.FindChainedLog(testTenant)
	requireNoError(t, err)
	if recovered.Start.Offset != 0 || recovered.EndOffset != 2 || recovered.Archive.Head != chain.Head {
		t.Errorf("log of a recovery = %+v, expected the offsets 0 to 2 and the head %+v", recovered, chain.Head)
	}
}

func TestHistoryOfARestoredTenantNeedsItsRecordsAndKeys(t *testing.T) {
	const epoch = 50
	newPart := func(endOffset uint64, phase groupstate.Phase, lacksKeys bool) Part {
		log := groupstate.Log{Phase: phase, LastTime: 9}
		return Part{&archivepb.Part{LogEpoch: epoch, Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), EndOffset: endOffset, LacksKeys: lacksKeys}, "pack"}
	}
	bucket := new(objectstore.Memory)
	requireNoError(t, Create(bucket, testArchiveID))
	for _, test := range []struct {
		description string
		restored    *metadatapb.LogState
		packed      []Part
		expected    bool
	}{
		{"an empty log", &metadatapb.LogState{}, nil, true},
		{"only fences", &metadatapb.LogState{LastTime: 9}, nil, false},
		{"no object", &metadatapb.LogState{EndOffset: 5}, nil, false},
		{"some records", &metadatapb.LogState{EndOffset: 5}, []Part{newPart(4, groupstate.Active, false)}, false},
		{"the import", &metadatapb.LogState{EndOffset: 5}, []Part{newPart(5, groupstate.Importing, false)}, false},
		{"no keys", &metadatapb.LogState{EndOffset: 5}, []Part{newPart(5, groupstate.Active, true)}, false},
		{"records and keys", &metadatapb.LogState{EndOffset: 5}, []Part{newPart(5, groupstate.Active, false)}, true},
	} {
		history, err := Open(bucket, testArchiveID, 1).FindHistory(&metadatapb.Tenant{
			Origin: &metadatapb.Origin{LogEpoch: epoch, Log: test.restored},
			Epochs: []*metadatapb.LogEpoch{{Id: epoch, StartOffset: test.restored.EndOffset}},
		}, test.packed)
		requireNoError(t, err)
		if actual, err := history.HasRestoredLog(); err != nil || actual != test.expected {
			t.Errorf("HasRestoredLog with %s = %v, error = %v, expected %v", test.description, actual, err, test.expected)
		}
	}
}

// A pack stays in the bucket for a time after a segment has replaced it.
func TestRestoreThatSkipsGapsUsesAPackWithTheRecordsOfALostSegment(t *testing.T) {
	bucket := new(objectstore.Memory)
	chain, _ := putChain(t, bucket, 4)
	name := chain.getName(groupstate.SegmentID{LogEpoch: 1, Sequence: 3})
	parts, err := chain.Archive.ReadParts(name)
	requireNoError(t, err)
	builder, part, _ := buildPart(t, DecodeBoundary(parts[0].AppendBlocks[0].Start))
	packName := GetPackName(1, 1, 1)
	_, err = chain.Archive.PutObject(builder, &archivepb.Manifest{Name: packName, Parts: []*archivepb.Part{part}})
	requireNoError(t, err)
	for _, c := range []struct{ lostSequence, expectedStart uint64 }{{3, 0}, {2, 2}} {
		requireNoError(t, bucket.Delete(chain.Archive.root+chain.getName(groupstate.SegmentID{LogEpoch: 1, Sequence: c.lostSequence})))
		history, err := Open(bucket, testArchiveID, 1).FindHistoryAboveGaps(testTenant, []Part{{part, packName}})
		requireNoError(t, err)
		for _, err := range history.IterateBlocks(0) {
			requireNoError(t, err)
		}
		if log := history.Log; log.Start.Offset != c.expectedStart || log.EndOffset != 4 || history.Loss == nil {
			t.Errorf("offsets = %d to %d and loss = %v, expected %d to 4 and a loss", log.Start.Offset, log.EndOffset, history.Loss, c.expectedStart)
		}
	}
}
