package archive

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

func TestHistoryRefusesAPackAfterMissingKeys(t *testing.T) {
	type parts = []*archivepb.Part
	newPart := func(previousKeyTime *int64, log groupstate.Log) *archivepb.Part {
		return &archivepb.Part{TenantId: testTenant.Id, LogEpoch: 1, Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), PreviousKeyTime: previousKeyTime}
	}
	newFencePart := func(previousKeyTime, lastTime int64) *archivepb.Part {
		return newPart(&previousKeyTime, groupstate.Log{LastTime: lastTime})
	}
	newExportPart := func(previousHash, hash uint64) *archivepb.Part {
		part := newTrimPart(hash != 0)
		part.PreviousKeyTime, part.PreviousKeyCursorHash, part.KeyCursorHash = new(int64(0)), previousHash, hash
		if part.PreviousOffset = 0; part.LacksKeys {
			part.EndOffset = 0
		}
		return part
	}
	withAppends := newExportPart(3, 0)
	withAppends.EndOffset++
	withoutKeys, earlierWithoutKeys := newFencePart(10, 30), newPart(nil, groupstate.Log{LastTime: 30})
	withoutKeys.LacksKeys, earlierWithoutKeys.LacksKeys = true, true
	imported := newPart(new(int64(0)), groupstate.Log{LastTime: 10, Phase: groupstate.Importing})

	for description, test := range map[string]struct {
		head     *archivepb.Part
		packed   parts
		expected error
	}{
		"all fences":                         {nil, parts{newFencePart(10, 20), newFencePart(0, 10)}, nil},
		"no first pack":                      {nil, parts{newFencePart(10, 20)}, ErrCorrupt},
		"no second pack":                     {nil, parts{newFencePart(0, 10), newFencePart(20, 30)}, ErrCorrupt},
		"a segment instead of the pack":      {newFencePart(0, 15), parts{newFencePart(10, 20)}, nil},
		"keys before a segment without keys": {withoutKeys, parts{newFencePart(10, 40)}, nil},
		"keys of a segment without keys":     {withoutKeys, parts{newFencePart(20, 40)}, ErrCorrupt},
		"a segment of an earlier release":    {earlierWithoutKeys, parts{newFencePart(20, 40)}, nil},
		"a pack of an earlier release":       {nil, parts{newPart(nil, groupstate.Log{LastTime: 10}), newFencePart(10, 20)}, nil},
		"expired fences":                     {nil, parts{newPart(new(int64(10)), groupstate.Log{LastTime: 20, KeyHorizon: 11})}, nil},
		"the keys of an import":              {imported, parts{newFencePart(0, 10), newFencePart(10, 20)}, nil},
		"no keys of an import":               {imported, parts{newFencePart(10, 20)}, ErrCorrupt},
		"a whole export":                     {nil, parts{newExportPart(3, 0), newExportPart(1, 3), newExportPart(0, 1)}, nil},
		"no start of an export":              {nil, parts{newExportPart(1, 3), newExportPart(3, 0)}, ErrCorrupt},
		"no middle of an export":             {nil, parts{newExportPart(0, 1), newExportPart(3, 0)}, ErrCorrupt},
		"a segment instead of that start":    {newExportPart(0, 0), parts{withAppends}, nil},
	} {
		chain, end := putChain(t, new(objectstore.Memory), 0)
		if test.head != nil {
			_, err := chain.PutSegment(groupstate.SegmentID{LogEpoch: 1, Sequence: 1}, new(Builder), test.head, end)
			requireNoError(t, err)
		}
		var packed []Part
		for _, part := range test.packed {
			packed = append(packed, Part{part, GetPackName(1, 1, uint64(len(packed)))})
		}
		if _, err := chain.Archive.FindHistory(testTenant, packed); !errors.Is(err, test.expected) {
			t.Errorf("error with %s = %v, expected %v", description, err, test.expected)
		}
	}
}

func TestUploadAfterARecoveryReplacesAMissingPack(t *testing.T) {
	newPart := func(logEpoch uint64, previousKeyTime, lastTime int64) Part {
		log := groupstate.Log{LastTime: lastTime}
		return Part{&archivepb.Part{LogEpoch: logEpoch, Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), PreviousKeyTime: &previousKeyTime}, GetPackName(1, logEpoch, 1)}
	}
	chain, _ := putChain(t, new(objectstore.Memory), 0)
	recovered := &metadatapb.Tenant{Id: testTenant.Id, Epochs: []*metadatapb.LogEpoch{{Id: 2}}}
	if _, err := chain.Archive.FindHistory(recovered, []Part{newPart(1, 20, 30)}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error before the upload = %v, expected %v", err, ErrCorrupt)
	}
	_, err := chain.Archive.FindHistory(recovered, []Part{newPart(1, 20, 30), newPart(2, 0, 10)})
	requireNoError(t, err)
}
