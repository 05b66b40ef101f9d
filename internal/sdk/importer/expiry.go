package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/wire/importkey"
)

// An import's first key expires before its later records do, and a run that does not find that key would append
// them again. So an import also fences a marker key after its appends, which therefore expires last.
// A killed process can miss its last fence, so the leader fences a second marker with each append.

const (
	// minMarkerInterval limits the rate of an import's fences.
	minMarkerInterval = 100 * time.Millisecond
	// maxUncheckedIdleTime is the age of its last append from which an import checks that it still owns its run.
	maxUncheckedIdleTime = 2 * time.Second
	// finalMarkerTimeout limits the renewal of the marker after a failure, an interruption or a pause.
	finalMarkerTimeout = 2 * time.Second
	// pendingMarkerInterval is the period of the marker's renewal while an append has no result.
	pendingMarkerInterval = time.Second
	// idleFenceInterval is the period of an idle import's fences. A key lasts at least an hour.
	idleFenceInterval = 10 * time.Minute
)

// beforeAllKeys is a FirstSentTime with which a missing key is KeyExpired if the tenant has forgotten any.
var beforeAllKeys = time.Unix(1, 0)

// ErrProgressExpired means that the tenant may have forgotten an earlier run of the import. Nothing was appended.
var ErrProgressExpired = errors.New("the tenant's oldest keys have expired, so an earlier import of this input cannot be ruled out")

// errNoKeyState is the result of probeKey for a key that is neither stored nor fenced.
var errNoKeyState = errors.New("the key is neither stored nor fenced")

func (m *Importer) formatMarkerKey() string {
	return m.formatKeyPrefix() + importkey.ClientMarkerSuffix
}

// probeKey sends an append that cannot be stored, because no log ends at its expected offset. It returns the
// result of a duplicate, or an error such as a conflict or a fence, which LookupKey does not report. If a
// recovery has discarded the import's last append, that is the error, whatever the state of key.
func (m *Importer) probeKey(ctx context.Context, key string, records [][]byte) (client.AppendResult, error) {
	return m.sendProbe(ctx, m.newAppend(key, records))
}

func (m *Importer) sendProbe(ctx context.Context, probe client.AppendRequest) (client.AppendResult, error) {
	probe.ExpectedOffset, probe.LogEpoch = new(uint64(math.MaxUint64)), probe.After.LogEpoch
	result, err := m.client.Append(ctx, probe)
	// Any recovery also discards the expected offset. EndOffset is then the end of the last append's epoch.
	if failure := client.GetFailure(err); failure.GetReason() == fairlogv1.Reason_OFFSET_MISMATCH ||
		isPositionDiscarded(err) && failure.EndOffset >= probe.After.Offset {
		err = errNoKeyState
	}
	return result, err
}

func isPositionDiscarded(err error) bool {
	return client.GetFailure(err).GetReason() == fairlogv1.Reason_POSITION_DISCARDED
}

// checkUnstarted returns nil if the import, whose first key is not stored, has never stored one.
func (m *Importer) checkUnstarted(ctx context.Context, firstKey client.KeyRequest) error {
	hasStarted, err := m.hasUnexpiredState(ctx)
	if err != nil {
		return err
	}
	firstKey.FirstSentTime = m.options.EarliestStartTime
	key, err := m.client.LookupKey(ctx, firstKey)
	if key.State == client.KeyExpired || key.State == client.KeyNotFound && hasStarted {
		return ErrProgressExpired
	}
	return err
}

// resumeAfterPause precedes the append of records. After a pause, it checks that the import still owns its run, and
// renews the marker, so that the append follows one within sdk.MaxUnmarkedTime.
func (m *Importer) resumeAfterPause(ctx context.Context, records [][]byte) error {
	last := m.getLastAppend()
	// The monotonic clock stops while the machine is suspended.
	if max(time.Since(last.resultTime), time.Since(last.resultTime.Round(0))) < maxUncheckedIdleTime {
		return nil
	}
	if last.key != m.checkedKey { // A second check would find the marker that follows the first one.
		if err := m.checkOwnership(ctx, last.key, records); err != nil {
			return err
		}
		m.checkedKey = last.key
	}
	m.tryRenewMarker(ctx)
	return nil
}

// tryRenewMarker renews the marker before an append has a result, unless a recovery may have discarded the last one.
// After a failure, renewMarkerAfterAppends repeats it while the append is pending.
func (m *Importer) tryRenewMarker(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finalMarkerTimeout)
	defer cancel()
	if err := m.checkLastKey(ctx); err == nil || errors.Is(err, ErrProgressExpired) {
		_ = m.renewMarker(ctx)
	}
}

// checkOwnership returns ErrSuperseded if another process has resumed an import that was idle for so long that the
// fence of its next key may have expired. That fence is newer than lastKey, and so is the other process's marker.
// records are those of the next append.
func (m *Importer) checkOwnership(ctx context.Context, lastKey string, records [][]byte) error {
	query := m.newKeyRequest(lastKey)
	query.FirstSentTime = beforeAllKeys
	if isBulk(records) { // An outage that the append would outlast must not end the import here.
		query.Retry = m.options.BulkRetry
	}
	if key, err := m.client.LookupKey(ctx, query); key.State != client.KeyExpired {
		return err
	}
	mayBeResumed, err := m.hasUnexpiredState(ctx)
	if mayBeResumed {
		return m.checkNoLaterRun(ctx)
	} else if err != nil {
		return err
	}
	// The markers of a later run can have expired too.
	if m.isAtLogEnd(ctx) {
		return nil
	}
	return m.checkNoLaterRun(ctx)
}

// isAtLogEnd reports whether the last append is known to be the log's last one. It does not need the scope read.
func (m *Importer) isAtLogEnd(ctx context.Context) bool {
	probe := m.newAppend(m.getLastAppend().takeoverKey, [][]byte{nil})
	probe.ExpectedOffset, probe.LogEpoch = new(uint64(math.MaxUint64)), probe.After.LogEpoch
	_, err := m.client.Append(ctx, probe)
	failure := client.GetFailure(err)
	return failure.GetReason() == fairlogv1.Reason_OFFSET_MISMATCH && failure.EndOffset == probe.After.Offset
}

// checkNoLaterRun returns nil if no process has started a run after the last append, whose key has expired.
// The marker cannot decide that, because it may be from a renewal that this process could not verify.
func (m *Importer) checkNoLaterRun(ctx context.Context) error {
	hasPendingAppend := m.recordIndex > m.GetProgress().GetRecordCount()
	last := m.getLastAppend()
	hasLaterAppend, probeErr := m.probeMarker(ctx, importkey.AppendMarkerSuffix, 0)
	key, err := m.client.LookupKey(ctx, m.newKeyRequest(last.takeoverKey))
	if hasLaterAppend || key.State == client.KeyStored {
		return ErrSuperseded
	} else if err := cmp.Or(probeErr, err); err != nil {
		return err
	} else if hasPendingAppend { // A later run could start after it, with another key than takeoverKey.
		return ErrOwnershipUnknown
	}
	if m.hasIdleFence(ctx, last) || m.isAtLogEnd(ctx) {
		return nil
	}
	// Keys expire in order, so takeoverKey was never stored if the log's next append still has its key.
	page, err := m.client.Read(ctx, client.ReadRequest{Tenant: m.options.Tenant, Position: last.nextPosition, MaxBytes: 1})
	switch reason := client.GetFailure(err).GetReason(); {
	case reason == fairlogv1.Reason_PERMISSION_DENIED || reason == fairlogv1.Reason_OFFSET_TRIMMED:
		return ErrOwnershipUnknown
	case err != nil || len(page.Records) == 0:
		return err
	case page.Records[0].Key == last.takeoverKey:
		return ErrSuperseded
	}
	key, err = m.client.LookupKey(ctx, m.newKeyRequest(page.Records[0].Key))
	if err == nil && (key.State != client.KeyStored || key.FirstOffset != page.Records[0].Offset) {
		return ErrOwnershipUnknown
	}
	return err
}

// advanceIdleFence fences a new key, and makes it idleFenceKey if no later run has started before that. Keys expire in
// order, so a takeoverKey that is missing while the previous fence or the last key remains has never been stored.
func (m *Importer) advanceIdleFence(ctx context.Context) {
	last := m.getLastAppend()
	if last.key == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finalMarkerTimeout)
	defer cancel()
	request := m.newKeyRequest("import-idle/" + rand.Text())
	request.FirstSentTime = time.Now()
	fence, err := m.client.ResolveKey(ctx, request)
	if err != nil || fence.State != client.KeyNotStored {
		return
	}
	if key, err := m.client.LookupKey(ctx, m.newKeyRequest(last.takeoverKey)); err != nil || key.State != client.KeyNotFound {
		return
	}
	if !m.hasIdleFence(ctx, last) && m.checkLastKey(ctx) != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.last.key == last.key {
		m.last.idleFenceKey, m.last.idleFenceToken = request.Key, fence.FenceToken
	}
}

// hasIdleFence reports whether the fence of last.idleFenceKey is known not to have expired.
func (m *Importer) hasIdleFence(ctx context.Context, last storedAppend) bool {
	if last.idleFenceKey == "" {
		return false
	}
	probe := m.newAppend(last.idleFenceKey, [][]byte{nil})
	if _, err := m.sendProbe(ctx, probe); !errors.Is(err, client.ErrKeyFenced) {
		return false
	}
	probe.FenceToken = last.idleFenceToken // A delayed attempt of ResolveKey can have replaced the fence with a newer one.
	_, err := m.sendProbe(ctx, probe)
	return errors.Is(err, errNoKeyState)
}

func isBulk(records [][]byte) bool {
	payloadBytes := 0
	for _, record := range records {
		payloadBytes += len(record)
	}
	return fairlogv1.ComputeCost(payloadBytes, len(records)) > fairlogv1.MaxPointCost
}

// hasUnexpiredState reports whether the tenant holds a marker of the import, or a key of its oldest retained records.
// It ignores the marker that verifyOwnMarker has verified.
func (m *Importer) hasUnexpiredState(ctx context.Context) (bool, error) {
	if isFenced, err := m.probeMarker(ctx, importkey.ClientMarkerSuffix, m.getLastAppend().verifiedToken); isFenced || err != nil {
		return isFenced, err
	}
	if isFenced, err := m.probeMarker(ctx, importkey.AppendMarkerSuffix, 0); isFenced || err != nil {
		return isFenced, err
	}
	return m.hasRetainedKey(ctx)
}

// probeMarker reports whether the import's marker with suffix has a fence other than that of ignoredToken.
func (m *Importer) probeMarker(ctx context.Context, suffix string, ignoredToken uint64) (isFenced bool, err error) {
	probe := m.newAppend(m.formatKeyPrefix()+suffix, [][]byte{nil})
	probe.FenceToken = ignoredToken
	_, err = m.sendProbe(ctx, probe)
	if isFenced = errors.Is(err, client.ErrKeyFenced); isFenced || errors.Is(err, errNoKeyState) {
		return isFenced, nil
	}
	return false, err
}

// hasRetainedKey reports whether the log's first sdk.MaxUnmarkedTime has an append of the import whose key is still stored.
// That finds the appends after the last marker of a killed process: once the marker has expired, the log starts after it.
// Only appends from before format version 3 need this, because they have no append marker.
func (m *Importer) hasRetainedKey(ctx context.Context) (bool, error) {
	request := client.ReadRequest{Tenant: m.options.Tenant, Position: client.Position{TenantID: m.tenantID}}
	scanContext := metadata.AppendToOutgoingContext(ctx, sdk.ImportIDHeader, m.options.ID)
	var endTime time.Time
	for {
		page, err := ReadFirstPage(scanContext, m.client, request)
		if err != nil || len(page.Records) == 0 {
			return false, err
		}
		for _, record := range slices.Backward(page.Records) {
			if sdk.IsImportKey(record.Key, m.options.ID) {
				if key, err := m.client.LookupKey(ctx, m.newKeyRequest(record.Key)); err != nil || key.State == client.KeyStored {
					return err == nil, err
				}
				break // Keys expire in order.
			}
		}
		if endTime.IsZero() { // Only a node of format version 4 or earlier returns commit times, and does not end the search itself.
			endTime = page.Records[0].CommitTime.Add(sdk.MaxUnmarkedTime)
		}
		if page.NextOffset >= page.EndOffset || page.Records[len(page.Records)-1].CommitTime.After(endTime) {
			return false, nil
		}
		request.Position = page.NextPosition
	}
}

// ReadFirstPage reads at the log's start offset, which a concurrent trim can advance.
func ReadFirstPage(ctx context.Context, connection *client.Client, request client.ReadRequest) (client.ReadResult, error) {
	for {
		page, err := connection.Read(ctx, request)
		var trimmed *client.OffsetTrimmedError
		if !errors.As(err, &trimmed) || trimmed.StartOffset <= request.Position.Offset {
			return page, err
		}
		request.Position.LogEpoch, request.Position.Offset = trimmed.LogEpoch, trimmed.StartOffset
	}
}

// checkLastKey fails if the key of the last verified append has expired. Keys expire in order, so otherwise a later key
// that was missing had never been stored.
func (m *Importer) checkLastKey(ctx context.Context) error {
	last := m.getLastAppend()
	if last.key == "" {
		return nil
	}
	key, err := m.client.LookupKey(ctx, m.newKeyRequest(last.key))
	if err != nil || key.State == client.KeyStored {
		return err
	}
	// A recovery also removes keys, but that import can be resumed.
	if _, err := m.probeKey(ctx, last.key, [][]byte{nil}); err != nil && !errors.Is(err, errNoKeyState) {
		return err
	}
	return ErrProgressExpired
}

// renewMarkerAfterAppends renews the marker after each signal of m.appendSignal, and while an append is pending, until ctx ends.
func (m *Importer) renewMarkerAfterAppends(ctx context.Context) {
	idleFenceTicker := time.NewTicker(idleFenceInterval)
	defer idleFenceTicker.Stop()
	for {
		select {
		case <-m.appendSignal:
			idleFenceTicker.Reset(idleFenceInterval)
		case <-idleFenceTicker.C:
			m.advanceIdleFence(ctx)
			continue
		case <-time.After(pendingMarkerInterval):
			if m.pendingCount.Load() > 0 {
				m.tryRenewMarker(ctx)
			} else {
				m.verifyOwnMarker(ctx)
			}
			continue
		case <-ctx.Done():
			return
		}
		_ = m.renewMarker(ctx) // The next append or the import's end repeats it.
		select {
		case <-time.After(minMarkerInterval):
		case <-ctx.Done():
		}
	}
}

// renewMarker fences the marker key, if the import has stored an append.
func (m *Importer) renewMarker(ctx context.Context) error {
	if m.GetProgress().GetRecordCount() == 0 {
		return nil
	}
	marker, err := m.client.ResolveKey(ctx, m.newKeyRequest(m.formatMarkerKey()))
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.markerToken, m.hasRenewalFailed = max(m.markerToken, marker.FenceToken), err != nil
	return err
}

// repeatFailedRenewal replaces a fence whose token may have been lost, while the last key can still verify the new one.
func (m *Importer) repeatFailedRenewal(ctx context.Context) {
	m.mutex.Lock()
	hasFailed := m.hasRenewalFailed
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, finalMarkerTimeout)
	defer cancel()
	if hasFailed && m.checkLastKey(ctx) == nil {
		_ = m.renewMarker(ctx)
	}
}

// verifyOwnMarker sets verifiedToken to markerToken if no other process has appended before that fence.
// The fence is newer than the last append, so it can outlast that key without being evidence of a takeover.
func (m *Importer) verifyOwnMarker(ctx context.Context) {
	m.repeatFailedRenewal(ctx)
	m.mutex.Lock()
	last, token := m.last, m.markerToken
	m.mutex.Unlock()
	if token == last.verifiedToken {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, finalMarkerTimeout)
	defer cancel()
	if key, err := m.client.LookupKey(ctx, m.newKeyRequest(last.takeoverKey)); err != nil || key.State != client.KeyNotFound || m.checkLastKey(ctx) != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.last.key == last.key {
		m.last.verifiedToken = token
	}
}
