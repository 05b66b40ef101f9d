package restore

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// putFirstSegment archives one record of the tenant in logEpoch.
func putFirstSegment(t *testing.T, a *archive.Archive, tenantID, logEpoch uint64) {
	records, builder := [][]byte{[]byte("payment")}, new(archive.Builder)
	digest, bodyBytes := record.DigestRecords(records)
	stored := record.Append{CommitTime: 1, Digest: digest, RecordCount: 1, BodyBytes: uint32(bodyBytes)}
	log := groupstate.Log{LastTime: stored.CommitTime, EndOffset: 1}
	part := &archivepb.Part{TenantId: tenantID, LogEpoch: logEpoch, Log: log.EncodeWithoutAges(groupstate.DescriptorFormatVersion), EndOffset: 1}
	end, err := builder.AddAppends(part, logstore.Boundary{}, record.EncodeBody(stored.EncodeEnvelope(nil), records))
	requireNoError(t, err)
	builder.FlushAppends(part)
	_, err = archive.Chain{Archive: a, TenantID: tenantID}.PutSegment(groupstate.SegmentID{LogEpoch: logEpoch, Sequence: 1}, builder, part, end)
	requireNoError(t, err)
}

// One recovery has revived the tenant. A later one has discarded the record that was archived in between.
func TestStateBeforeALaterRecoveryOfARevivedTenantIsComplete(t *testing.T) {
	const tenantID, revivedEpoch = 10, 100
	findState := func(markedNextID uint64) (archivedState, error) {
		bucket, id := &objectstore.Memory{}, archive.FormatID(1)
		a := archive.Open(bucket, id, 1)
		requireNoError(t, archive.Create(bucket, id))
		requireNoError(t, a.MarkDeleted(tenantID, markedNextID))
		putFirstSegment(t, a, tenantID, revivedEpoch)
		entry := &metadatapb.Tenant{Id: tenantID, Name: "payments", Epochs: []*metadatapb.LogEpoch{{Id: revivedEpoch}, {Id: revivedEpoch + 1}}}
		_, err := a.PutCatalog(&archivepb.Catalog{MetadataVersion: 1, Tenants: []*metadatapb.Tenant{entry}}, 0)
		requireNoError(t, err)
		source, err := OpenSource(bucket, Selection{RecoveryCount: 1})
		requireNoError(t, err)
		requireNoError(t, source.loadPacks(t.Context()))
		return source.findState(source.tenants[0])
	}
	state, err := findState(revivedEpoch)
	if requireNoError(t, err); state.history.Log.EndOffset != 1 {
		t.Errorf("end offset = %d, expected 1", state.history.Log.EndOffset)
	}
	for _, markedNextID := range []uint64{0, revivedEpoch + 1} { // Unknown, and from a deletion after the epoch.
		if _, err := findState(markedNextID); !errors.Is(err, errDeleted) {
			t.Errorf("markedNextID=%d: error = %v, expected %v", markedNextID, err, errDeleted)
		}
	}
}
