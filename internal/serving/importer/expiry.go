package importer

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/hollowmere/fairlog/client"
)

// An import's first key expires before its later records do, and a run that does not find that key would append
// them again. So an import also fences a marker key after its appends, which therefore expires last.

// markerInterval is the time after which a running import renews its marker.
const markerInterval = 10 * time.Minute

// ErrProgressExpired means that the tenant may have forgotten an earlier run of the import. Nothing was appended.
var ErrProgressExpired = errors.New("the tenant's oldest keys have expired, so an earlier import of this input cannot be ruled out")

func (m *Importer) formatMarkerKey() string { return "import/" + m.options.ID + "/marker" }

// checkUnstarted returns nil if the import, whose first key is not stored, has never stored one.
func (m *Importer) checkUnstarted(ctx context.Context, firstKey client.KeyRequest) error {
	// LookupKey does not report a fence. An append does, and no log ends at this offset.
	probe := m.newAppend(m.formatMarkerKey(), [][]byte{nil})
	probe.ExpectedOffset = new(uint64(math.MaxUint64))
	_, err := m.client.Append(ctx, probe)
	hasMarker := errors.Is(err, client.ErrKeyFenced)
	_, isMismatch := errors.AsType[*client.OffsetMismatchError](err)
	_, isDiscarded := errors.AsType[*client.PositionDiscardedError](err)
	if isOffsetRefused := isMismatch || isDiscarded; !isOffsetRefused && !hasMarker {
		return err
	}
	firstKey.FirstSentTime = m.options.EarliestStartTime
	key, err := m.client.LookupKey(ctx, firstKey)
	if key.State == client.KeyExpired || key.State == client.KeyNotFound && hasMarker {
		return ErrProgressExpired
	}
	return err
}

// renewMarker fences the marker key, if the import has stored an append.
func (m *Importer) renewMarker(ctx context.Context) error {
	if m.GetProgress().GetRecordCount() == 0 {
		return nil
	}
	m.markerTime = time.Now()
	_, err := m.client.ResolveKey(ctx, m.newKeyRequest(m.formatMarkerKey()))
	return err
}
