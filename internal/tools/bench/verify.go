package bench

import (
	"context"
	"fmt"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

const (
	// requestConcurrency bounds the verification's small requests in flight.
	requestConcurrency = 256
	// trimmedKeySampleCount is the approximate number of trimmed keys that are resolved.
	trimmedKeySampleCount = 2000
	// maxDiagnosedCount bounds the unexplained records whose origin is searched in the history.
	maxDiagnosedCount = maxFailuresPerKind
	// retentionTolerance permits retention to act that much early, for differences between the nodes' clocks.
	retentionTolerance = time.Second
	// maxRecordOverheadBytes exceeds what the stored form, with a generated key, adds to a record.
	maxRecordOverheadBytes = 128
)

// appendReference locates an append in its tenant's log and in its sender's history.
type appendReference struct {
	offset      uint64
	sequence    uint64
	senderIndex uint32
}

// tenantLog is what the history says about one tenant's log.
type tenantLog struct {
	mutex        sync.Mutex
	covered      []uint64 // Bitmap of the offsets of stored appends.
	endOffset    uint64   // The end of the highest stored append.
	startOffset  uint64   // As the cluster reported it, at startTime.
	startTime    time.Duration
	retained     []appendReference // The stored appends from startOffset on.
	trimmedCount uint64            // Of the stored appends below startOffset.
}

// verifier compares the cluster's logs with a generator's history.
//
// The stored appends of a tenant must cover the offsets from 0 to the log's end exactly once. That
// proves, for trimmed ranges too, that nothing else was stored: no refused append and no second copy.
// The retained appends are then read back and compared byte by byte.
type verifier struct {
	*generator
	client         logClient
	logs           []tenantLog // By tenant index.
	counts         *report.Verification
	entryCount     uint64
	recordCount    uint64 // Of all appends sent, and so an upper bound of every offset.
	diagnosedCount atomic.Int32
}

// verify adds each violation to g.failures. An error means that the verification could not finish.
func (g *generator) verify(ctx context.Context, c logClient) error {
	v := &verifier{generator: g, client: c, logs: make([]tenantLog, len(g.tenants)), counts: &g.measurement.Verification}
	for _, s := range g.senders {
		v.entryCount += s.history.entryCount
		v.recordCount += s.history.entryCount * uint64(s.population.RecordsPerAppend)
	}
	for _, t := range g.tenants {
		v.coverFirstRecords(t)
	}
	if err := v.resolveUnknowns(ctx); err != nil {
		return err
	}
	v.scanHistory(v.markOffsets)
	if err := runConcurrently(ctx, requestConcurrency, g.tenants, v.checkBounds); err != nil {
		return err
	}
	v.checkObservedRanges()
	trimmedSample := v.collectRetained()
	if err := v.readBack(ctx); err != nil {
		return err
	}
	return runConcurrently(ctx, requestConcurrency, trimmedSample, v.checkTrimmedKey)
}

// runConcurrently calls process for each item, at most limit at a time, until one returns an error.
func runConcurrently[T any](ctx context.Context, limit int, items []T, process func(context.Context, T) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for _, item := range items {
		if groupContext.Err() != nil {
			break
		}
		group.Go(func() error { return process(groupContext, item) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// scanHistory calls visit for each entry of each sender, on all cores.
func (v *verifier) scanHistory(visit func(appendReference, historyEntry)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for senderIndex, s := range v.senders {
		for first := uint64(0); first < s.history.entryCount; first += chunkEntryCount {
			group.Go(func() error {
				for sequence := first; sequence < min(first+chunkEntryCount, s.history.entryCount); sequence++ {
					entry := *s.history.getEntry(sequence)
					visit(appendReference{offset: entry.getOffset(), sequence: sequence, senderIndex: uint32(senderIndex)}, entry)
				}
				return nil
			})
		}
	}
	_ = group.Wait()
}

// selectAppends returns the appends for which isSelected, which is called concurrently, is true.
func (v *verifier) selectAppends(isSelected func(appendReference, historyEntry) bool) []appendReference {
	var mutex sync.Mutex
	var selected []appendReference
	v.scanHistory(func(reference appendReference, entry historyEntry) {
		if isSelected(reference, entry) {
			mutex.Lock()
			defer mutex.Unlock()
			selected = append(selected, reference)
		}
	})
	return selected
}

func (v *verifier) getEntry(r appendReference) *historyEntry {
	return v.senders[r.senderIndex].history.getEntry(r.sequence)
}

func (v *verifier) getKey(r appendReference) string {
	return v.senders[r.senderIndex].history.getKey(r.sequence)
}

func (v *verifier) getRecordCount(r appendReference) uint64 {
	return uint64(v.senders[r.senderIndex].population.RecordsPerAppend)
}

func (v *verifier) getTenantName(r appendReference) string {
	return v.tenants[v.getEntry(r).getTenantIndex()].name
}

func (v *verifier) describeAppend(r appendReference) string {
	return fmt.Sprintf("tenant %s: append %s (%v)", v.getTenantName(r), v.getKey(r), v.getEntry(r).getOutcome())
}

func (v *verifier) resolveKey(ctx context.Context, r appendReference) (client.KeyResult, error) {
	result, err := v.client.ResolveKey(ctx, client.KeyRequest{Tenant: v.getTenantName(r), Key: v.getKey(r)})
	if err != nil {
		err = fmt.Errorf("%s does not resolve: %w", v.describeAppend(r), err)
	}
	return result, err
}

// resolveUnknowns records each answer in the history, where the later steps compare it with the log.
func (v *verifier) resolveUnknowns(ctx context.Context) error {
	unknowns := v.selectAppends(func(_ appendReference, entry historyEntry) bool { return entry.getOutcome() == outcomeUnknown })
	return runConcurrently(ctx, requestConcurrency, unknowns, func(ctx context.Context, r appendReference) error {
		result, err := v.resolveKey(ctx, r)
		switch {
		case err != nil:
			return err
		case result.State == client.KeyNotStored:
			v.getEntry(r).setOutcome(outcomeResolvedAbsent, 0)
			atomic.AddUint64(&v.counts.UnknownAbsentCount, 1)
		case result.State == client.KeyStored && uint64(result.RecordCount) == v.getRecordCount(r) && result.FirstOffset <= maxOffset:
			v.getEntry(r).setOutcome(outcomeResolvedStored, result.FirstOffset)
			atomic.AddUint64(&v.counts.UnknownStoredCount, 1)
		default:
			v.failures.addf("%s of %d records resolves as %+v", v.describeAppend(r), v.getRecordCount(r), result)
		}
		return nil
	})
}

func (v *verifier) markOffsets(r appendReference, entry historyEntry) {
	if entry.getOutcome() == outcomeRefused {
		atomic.AddUint64(&v.counts.RefusedCount, 1)
	}
	if !entry.getOutcome().isStored() {
		return
	}
	endOffset := r.offset + v.getRecordCount(r)
	if endOffset > v.recordCount {
		v.failures.addf("%s has offset %d, but only %d records were sent", v.describeAppend(r), r.offset, v.recordCount)
		return
	}
	log := &v.logs[entry.getTenantIndex()]
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.endOffset = max(log.endOffset, endOffset)
	for uint64(len(log.covered))*64 < endOffset {
		log.covered = append(log.covered, 0)
	}
	var overlap uint64
	for offset := r.offset; offset < endOffset; offset++ {
		overlap |= log.covered[offset/64] & (1 << (offset % 64))
		log.covered[offset/64] |= 1 << (offset % 64)
	}
	if overlap != 0 {
		v.failures.addf("%s at offset %d overlaps another stored append", v.describeAppend(r), r.offset)
	}
}

// findUncoveredOffset returns the lowest offset that no stored append covers, which is endOffset if there is no gap.
func (l *tenantLog) findUncoveredOffset() uint64 {
	for index, word := range l.covered {
		if word != ^uint64(0) {
			return uint64(index*64 + bits.TrailingZeros64(^word))
		}
	}
	return l.endOffset
}

// checkBounds checks that the tenant's log has exactly the offsets of its stored appends, and learns its start.
func (v *verifier) checkBounds(ctx context.Context, t *tenant) error {
	log := &v.logs[t.index]
	page, err := readCurrentEpoch(ctx, v.client, client.ReadRequest{Tenant: t.name, Offset: log.endOffset, MaxBytes: 1})
	switch failure := client.GetFailure(err); {
	case failure.GetReason() == fairlogv1.Reason_OFFSET_OUT_OF_RANGE:
		v.failures.addf("tenant %s: stored appends are lost: they end at offset %d, but the log ends at %d",
			t.name, log.endOffset, failure.GetEndOffset())
		log.startOffset = maxOffset // Nothing is read back.
		return nil
	case failure.GetReason() == fairlogv1.Reason_OFFSET_TRIMMED:
		page.StartOffset, page.EndOffset = failure.GetStartOffset(), failure.GetStartOffset()
	case err != nil:
		return fmt.Errorf("read the end of tenant %s: %w", t.name, err)
	}
	log.startOffset, log.startTime = page.StartOffset, v.clock.getElapsed()
	if offset := log.findUncoveredOffset(); offset < page.EndOffset {
		v.failures.addf("tenant %s: offset %d holds no append that was acknowledged or resolved there%s",
			t.name, offset, v.diagnoseOffset(ctx, t, offset))
	}
	return nil
}

// diagnoseOffset names the append at an unexplained offset, if it is still readable.
func (v *verifier) diagnoseOffset(ctx context.Context, t *tenant, offset uint64) string {
	if v.diagnosedCount.Add(1) > maxDiagnosedCount {
		return ""
	}
	page, err := readCurrentEpoch(ctx, v.client, client.ReadRequest{Tenant: t.name, Offset: offset, MaxBytes: 1})
	if err != nil || len(page.Records) == 0 {
		return ""
	}
	key := page.Records[0].Key
	origins := v.selectAppends(func(r appendReference, entry historyEntry) bool {
		return entry.getTenantIndex() == t.index && v.getKey(r) == key
	})
	if len(origins) == 0 {
		return fmt.Sprintf(": its key %q was never sent to this tenant", key)
	}
	entry := v.getEntry(origins[0])
	if entry.getOutcome().isStored() {
		return fmt.Sprintf(": it is a copy of append %s, %v at offset %d", key, entry.getOutcome(), entry.getOffset())
	}
	return fmt.Sprintf(": it is append %s, which was %v", key, entry.getOutcome())
}

// collectRetained fills each log's retained list, and returns a sample of the trimmed appends.
func (v *verifier) collectRetained() []appendReference {
	stride := v.entryCount/trimmedKeySampleCount + 1
	return v.selectAppends(func(r appendReference, entry historyEntry) bool {
		log := &v.logs[entry.getTenantIndex()]
		if !entry.getOutcome().isStored() || r.offset >= log.endOffset || log.startOffset == maxOffset {
			return false // An offset out of range has already been reported.
		}
		log.mutex.Lock()
		defer log.mutex.Unlock()
		if r.offset < log.startOffset {
			log.trimmedCount++
			v.checkTrimPermitted(r, log.startTime)
			return r.sequence%stride == 0
		}
		log.retained = append(log.retained, r)
		return false
	})
}

// checkTrimPermitted checks that an append which was found trimmed at instant had reached
// retention_age, or that the log from it on can have exceeded retention_bytes.
func (v *verifier) checkTrimPermitted(r appendReference, instant time.Duration) {
	t := v.tenants[v.getEntry(r).getTenantIndex()]
	age, limitBytes := t.retention.Age, uint64(t.retention.Bytes)
	isOld := age > 0 && !v.senders[r.senderIndex].history.isSentAfter(r.sequence, instant-age+retentionTolerance)
	isExcess := limitBytes > 0 && (v.logs[t.index].endOffset-r.offset)*(t.largeRecordBytes+maxRecordOverheadBytes) > limitBytes
	if !isOld && !isExcess {
		v.failures.addf("%s at offset %d is trimmed, which retention_age %v does not permit, nor retention_bytes %d",
			v.describeAppend(r), r.offset, age, limitBytes)
	}
}

func (v *verifier) checkTrimmedKey(ctx context.Context, r appendReference) error {
	result, err := v.resolveKey(ctx, r)
	if err != nil {
		return err
	}
	if result.State != client.KeyStored || result.FirstOffset != r.offset || uint64(result.RecordCount) != v.getRecordCount(r) {
		v.failures.addf("%s at the trimmed offset %d resolves as %+v", v.describeAppend(r), r.offset, result)
	}
	atomic.AddUint64(&v.counts.TrimmedKeyCount, 1)
	return nil
}
