// Package importer appends the lines of an input of any size to a log, in order and in bounded
// memory. An import that was interrupted resumes with no duplicate and no gap.
//
// An import has an ID and consists of runs 0, 1, 2, and so on. It keeps no local state: its
// progress is its idempotency keys, "import/ID/RUN/INDEX", where INDEX counts the import's records
// before the append. The record count of each stored key leads to the next key. Append boundaries
// depend on the input's timing, so two processes must never extend the same run:
//
//   - The process whose append first stores a run's first key owns the run. Only it sends the
//     run's later keys, pipelined through a client.Writer.
//   - Any other process follows the stored keys and resends each append, which the server reports
//     as a duplicate or, if the input differs, as a conflict. It fences the first missing key, which
//     ends that run permanently, and continues in the next run.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
)

const (
	batchPayloadBytes = 8 << 20
	// pendingAppendCount bounds the pipeline. At the bound, the input is not read.
	pendingAppendCount = 4
	// streamLinger is the longest time that a line of a pipe or terminal waits for further lines.
	streamLinger = 10 * time.Millisecond
)

var (
	// ErrInputDiffers means that the import ID was used with another input. Nothing was appended.
	ErrInputDiffers = errors.New("the input differs from what this import has stored")
	// ErrSuperseded means that another process has resumed the import.
	ErrSuperseded = errors.New("another process has resumed this import")
	// ErrOwnershipUnknown means that the tenant has forgotten whether another process has resumed an idle import.
	ErrOwnershipUnknown = errors.New("the import's keys expired while it was idle, so a resumption by another process cannot be ruled out")
)

// Options configures an Importer.
type Options struct {
	Tenant string
	// ID names the import within the tenant. See ValidateID, NewID and ComputeFileID.
	ID string
	// IsNewID is set if ID comes from NewID, so that no earlier run can have used it.
	IsNewID bool
	// Stream is set for an input whose reads can block indefinitely, such as a pipe.
	Stream bool
	LineOptions
	// EarliestStartTime, if set, is a time before which no run of the import can have started.
	EarliestStartTime time.Time
	// BulkRetry, if set, is the policy of a key lookup that a bulk append waits for.
	BulkRetry *client.RetryPolicy
	// OnLongInput, if set, is called before the first append of a run, unless that append holds the rest of the input.
	OnLongInput func()
}

// Progress describes the prefix of the input that is known to be stored.
type Progress struct {
	AppendedRecordCount uint64
	// SkippedRecordCount counts the records that an earlier process had stored.
	SkippedRecordCount uint64
	// InputBytes is approximate, to the size of one read.
	InputBytes int64
	// The offsets of the first and last record. Other writers' appends can lie between them.
	FirstOffset, LastOffset uint64
}

// GetRecordCount returns the number of records in the prefix.
func (p Progress) GetRecordCount() uint64 { return p.AppendedRecordCount + p.SkippedRecordCount }

// Importer imports one input. GetProgress may be called concurrently with ImportLines.
type Importer struct {
	client  *client.Client
	options Options
	reader  *lineReader

	tenantID     uint64 // From the first answer, so that the import never continues in a recreated tenant.
	runNumber    int
	recordIndex  uint64        // Number of records before the next append.
	hasSent      bool          // This process has sent an append that may be new.
	checkedKey   string        // The lastKey of the last checkOwnership that succeeded.
	appendSignal chan struct{} // Has an element while a new append is not followed by a renewal of the marker.
	pendingCount atomic.Int32  // The appends that may be new and have no result yet.

	mutex       sync.Mutex
	progress    Progress     // Protected by mutex.
	last        storedAppend // Protected by mutex.
	markerToken uint64       // The newest fence token that renewMarker has received. Protected by mutex.
	// hasRenewalFailed is set if the last renewMarker returned an error. Protected by mutex.
	hasRenewalFailed bool
}

// storedAppend is the last append that the import has stored or verified. The zero value means that there is none.
type storedAppend struct {
	key            string
	nextPosition   client.Position
	resultTime     time.Time
	takeoverKey    string // The first key of a process that resumes the import after this append.
	verifiedToken  uint64 // Set by verifyOwnMarker.
	idleFenceKey   string // Set by advanceIdleFence. No later run had stored takeoverKey when it got idleFenceToken.
	idleFenceToken uint64
}

func (m *Importer) getLastAppend() storedAppend {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.last
}

// New returns an Importer that appends through connection.
func New(connection *client.Client, options Options) *Importer {
	return &Importer{client: connection, options: options, appendSignal: make(chan struct{}, 1)}
}

// GetProgress returns the current progress.
func (m *Importer) GetProgress() Progress {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.progress
}

// ImportLines stores one record for each line of input that is not empty. After any result, the
// log holds a prefix of the input. It must be called only once.
func (m *Importer) ImportLines(ctx context.Context, input io.Reader) error {
	if err := ValidateID(m.options.ID); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.reader = startLineReader(ctx, input, m.options.LineOptions)
	go m.renewMarkerAfterAppends(ctx)
	err := m.acquireRun(ctx)
	if err == nil {
		err = m.appendRemainder(ctx)
	}
	if err == io.EOF { //nolint:errorlint // Only the reader's own io.EOF is success, not a network error that wraps one.
		return m.finishImport(ctx)
	}
	// After a recovery, a new marker could outlast every append of the import, and prevent its repetition.
	if m.hasSent && !isPositionDiscarded(err) {
		markerContext, cancelMarker := context.WithTimeout(context.WithoutCancel(ctx), finalMarkerTimeout)
		defer cancelMarker()
		_ = m.renewMarker(markerContext) // err is the result, and hasRetainedKey covers a missing renewal.
	}
	if errors.Is(err, client.ErrKeyFenced) {
		return ErrSuperseded
	}
	return err
}

// finishImport follows the last append. It fails only if a recovery has discarded records of the import. Every record
// is acknowledged, so any other error would make the caller repeat a complete import.
func (m *Importer) finishImport(ctx context.Context) error {
	if err := m.checkLastKey(ctx); isPositionDiscarded(err) {
		return err
	}
	_ = m.renewMarker(ctx) // hasRetainedKey covers a missing renewal.
	return nil
}

func (m *Importer) formatKeyPrefix() string { return "import/" + m.options.ID + "/" }

// formatKey returns the key that the next append has in a run.
func (m *Importer) formatKey(runNumber int) string { return m.formatKeyAt(runNumber, m.recordIndex) }

func (m *Importer) formatKeyAt(runNumber int, recordIndex uint64) string {
	return fmt.Sprintf("%s%d/%d", m.formatKeyPrefix(), runNumber, recordIndex)
}

func (m *Importer) formatNextKey() string { return m.formatKey(m.runNumber) }

func (m *Importer) newAppend(key string, records [][]byte) client.AppendRequest {
	return client.AppendRequest{Tenant: m.options.Tenant, TenantID: m.tenantID, Key: key, Records: records, After: m.getLastAppend().nextPosition}
}

func (m *Importer) newKeyRequest(key string) client.KeyRequest {
	return client.KeyRequest{Tenant: m.options.Tenant, TenantID: m.tenantID, Key: key}
}

// lookUpNextKey looks up the key of the next append.
func (m *Importer) lookUpNextKey(ctx context.Context) (client.KeyResult, error) {
	query := m.newKeyRequest(m.formatNextKey())
	if m.recordIndex == 0 && !m.options.IsNewID {
		query.FirstSentTime = beforeAllKeys
	}
	key, err := m.client.LookupKey(ctx, query)
	if m.tenantID == 0 {
		m.tenantID = key.TenantID
	}
	if key.State == client.KeyExpired {
		key.State, err = client.KeyNotFound, m.checkUnstarted(ctx, m.newKeyRequest(query.Key))
	}
	return key, err
}

func (m *Importer) readNewBatch(ctx context.Context) ([][]byte, error) {
	limits := batchLimits{recordCount: fairlogv1.MaxRecordCount, payloadBytes: batchPayloadBytes}
	if m.options.Stream {
		limits.linger = streamLinger
	}
	return m.reader.readBatch(ctx, limits)
}

func (m *Importer) recordProgress(result client.AppendResult, skipped bool, inputBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.progress.GetRecordCount() == 0 {
		m.progress.FirstOffset = result.FirstOffset
	}
	m.progress.LastOffset = result.FirstOffset + uint64(result.RecordCount) - 1
	m.progress.InputBytes = inputBytes
	m.last = storedAppend{key: result.Key, nextPosition: result.NextPosition(), resultTime: time.Now()}
	if skipped {
		m.progress.SkippedRecordCount += uint64(result.RecordCount)
	} else {
		m.progress.AppendedRecordCount += uint64(result.RecordCount)
		select {
		case m.appendSignal <- struct{}{}:
		default:
		}
	}
	m.last.takeoverKey = m.formatKeyAt(m.runNumber+1, m.progress.GetRecordCount())
}

// advancePast makes the append after result, which is stored, the next one.
func (m *Importer) advancePast(result client.AppendResult, skipped bool) {
	m.recordIndex += uint64(result.RecordCount)
	m.recordProgress(result, skipped, m.reader.current.inputBytes)
}

// acquireRun skips the records that are already stored, and returns nil once this process owns a run.
func (m *Importer) acquireRun(ctx context.Context) error {
	runStartIndex := uint64(0)
	for {
		key, err := m.lookUpNextKey(ctx)
		if err == nil && key.State == client.KeyNotFound && m.recordIndex != runStartIndex {
			key, err = m.endRun(ctx)
		}
		if err != nil {
			return err
		}
		switch key.State {
		case client.KeyStored:
			if err := m.skipStoredAppend(ctx, int(key.RecordCount)); err != nil {
				return err
			}
		case client.KeyNotStored:
			m.runNumber, runStartIndex = m.runNumber+1, m.recordIndex
		case client.KeyNotFound:
			if owned, err := m.startRun(ctx); owned || err != nil {
				return err
			}
		default:
			return fmt.Errorf("key %q has the state %s, so the import's progress is not known", m.formatNextKey(), key.State)
		}
	}
}

// endRun fences the next key, which was missing, because the run's owner may still have that append in flight.
// With no input left, no fence is needed, and it returns io.EOF unless a later run has more records.
func (m *Importer) endRun(ctx context.Context) (client.KeyResult, error) {
	readErr := m.reader.waitForRecord(ctx, nil)
	if readErr == nil {
		return m.client.ResolveKey(ctx, m.newKeyRequest(m.formatNextKey()))
	} else if !errors.Is(readErr, io.EOF) {
		return client.KeyResult{}, readErr
	}
	key, err := m.client.LookupKey(ctx, m.newKeyRequest(m.formatKey(m.runNumber+1)))
	if key.State == client.KeyStored {
		err = fmt.Errorf("%w: it ends after %d records, and more are stored", ErrInputDiffers, m.recordIndex)
	}
	return key, cmp.Or(err, readErr)
}

// startRun sends the first append of a run, and reports whether this process stored it first.
func (m *Importer) startRun(ctx context.Context) (owned bool, err error) {
	records, err := m.readNewBatch(ctx)
	if err != nil {
		return false, err
	}
	if err := m.checkLastKey(ctx); err != nil {
		return false, err
	}
	if !m.reader.isExhausted() && m.options.OnLongInput != nil {
		m.options.OnLongInput()
	}
	m.hasSent = true
	m.tryRenewMarker(ctx)
	m.pendingCount.Add(1)
	result, err := m.client.Append(ctx, m.newAppend(m.formatNextKey(), records))
	m.pendingCount.Add(-1)
	if errors.Is(err, client.ErrKeyConflict) {
		m.reader.pushBack(records)
		return false, nil
	} else if err != nil {
		return false, err
	}
	// The duplicate of a retry is most likely this process's own append, but does not prove ownership.
	m.advancePast(result, result.Duplicate && result.AttemptCount == 1)
	return !result.Duplicate, nil
}

// skipStoredAppend checks that the input's next recordCount records are the ones stored under the next key.
func (m *Importer) skipStoredAppend(ctx context.Context, recordCount int) error {
	records, err := m.reader.readBatch(ctx, batchLimits{recordCount: recordCount, payloadBytes: fairlogv1.MaxPayloadBytes})
	if err == nil && len(records) < recordCount {
		err = m.reader.waitForRecord(ctx, nil) // Reports the read error, if one ended the batch.
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if len(records) == recordCount {
		result, err := m.probeKey(ctx, m.formatNextKey(), records)
		if err == nil {
			m.advancePast(result, true)
		} else if errors.Is(err, errNoKeyState) {
			return ErrProgressExpired // Since the lookup.
		}
		if !errors.Is(err, client.ErrKeyConflict) {
			return err
		}
	}
	return fmt.Errorf("%w, in records %d to %d", ErrInputDiffers, m.recordIndex+1, m.recordIndex+uint64(recordCount))
}

// appendRemainder pipelines the rest of the input. It returns io.EOF once all of it is stored.
func (m *Importer) appendRemainder(ctx context.Context) error {
	// A failed append must also end a wait for input.
	readContext, stopReading := context.WithCancel(ctx)
	defer stopReading()
	writer := m.client.NewWriter(m.options.Tenant, client.WriterOptions{MaxPendingAppends: pendingAppendCount})
	for {
		records, readErr := m.readNewBatch(readContext)
		if readErr == nil {
			readErr = m.resumeAfterPause(ctx, records)
		}
		if readErr != nil {
			// Cancellation of ctx ends each pending append, so this wait is bounded.
			if err := writer.Close(context.WithoutCancel(ctx)); err != nil {
				return err
			}
			return readErr
		}
		inputBytes := m.reader.current.inputBytes
		m.pendingCount.Add(1)
		writer.AppendAsync(ctx, m.newAppend(m.formatNextKey(), records),
			func(result client.AppendResult, err error) {
				if m.pendingCount.Add(-1); err != nil {
					stopReading()
					return
				}
				m.recordProgress(result, false, inputBytes)
			})
		m.recordIndex += uint64(len(records))
	}
}
