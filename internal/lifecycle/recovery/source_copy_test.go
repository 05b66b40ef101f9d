package recovery

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestCopyFromBeforeAnEpochIsNoEarlierLog(t *testing.T) {
	for _, test := range []struct {
		logID, copyVersion, epochVersion uint64
		expected                         bool
	}{
		{logID: 10, copyVersion: 100, epochVersion: 100, expected: true},
		{logID: 10, copyVersion: 99, epochVersion: 100},
		{logID: 10, copyVersion: 100},
		{logID: 9, copyVersion: 100, epochVersion: 100},
		{logID: 21, epochVersion: 100, expected: true},
		{logID: 30, copyVersion: 100, epochVersion: 100},
	} {
		tenant := &metadatapb.Tenant{LogId: 30, Epochs: []*metadatapb.LogEpoch{{Id: 20, LogId: 10, MetadataVersion: test.epochVersion}}}
		if actual := IsEarlierLog(tenant, test.logID, test.copyVersion); actual != test.expected {
			t.Errorf("IsEarlierLog = %t for %+v", actual, test)
		}
	}
}

func TestLocalSourceFromBeforeAnEpochConfirmsNoRecordOfThatEpoch(t *testing.T) {
	tenant := &metadatapb.Tenant{LogId: 30, Epochs: []*metadatapb.LogEpoch{{Id: 20, LogId: 10, StartOffset: 4, MetadataVersion: 100}}}
	for copyVersion, expected := range map[uint64]uint64{99: 4, 100: 9} {
		if actual := newSourceChoice(tenant, 10, &groupstate.DetachedLog{MetadataVersion: copyVersion}, 9).confirmedOffset; actual != expected {
			t.Errorf("confirmedOffset = %d for a copy of metadata version %d, expected %d", actual, copyVersion, expected)
		}
	}
}
