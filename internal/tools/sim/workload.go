package sim

import (
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
)

const (
	maxActiveOperations = 32
	maxSyncLatency      = 1100 * time.Millisecond
	maxBurstCount       = 1
)

// workload is the state of the random clients.
type workload struct {
	isRunning   bool
	isErratic   bool // Clients time out early, cancel, stall and send delayed duplicates.
	activeCount int
	burstCount  int
	operations  []func(t *tenant, done func()) // Each appears as often as its weight.
}

// startWorkload draws the mix of operations, and starts them at random times until isRunning is cleared.
func (s *simulation) startWorkload() {
	s.workload.isRunning, s.workload.isErratic = true, true
	for _, choice := range []struct {
		weight int
		run    func(*tenant, func())
	}{
		{20, s.runPointAppend}, {1, s.runBulkAppend}, {3, s.runPipeline}, {3, s.runConditionalAppend}, {6, s.runRepeatedAppend},
		{3, s.runResolve}, {4, s.runLookup}, {10, s.runRead}, {1, s.runTail}, {1, s.runTrim}, {1, s.runBurst}, {1, s.runAdminQuery},
	} {
		for range choice.weight * drawElement(s.random, 0, 1, 1, 1, 3) {
			s.workload.operations = append(s.workload.operations, choice.run)
		}
	}
	s.workload.operations = append(s.workload.operations, s.runPointAppend)
	for index := 0; s.settings.hasStreams && index < 8; index++ {
		s.workload.operations = append(s.workload.operations, s.runVersionedAppend, s.runStreamRead)
	}
	for index := 0; s.settings.hasConsumers && index < 6; index++ {
		s.workload.operations = append(s.workload.operations, s.runConsumerChange, s.runConsumerRead)
	}
	s.startOperation()
}

func (s *simulation) startOperation() {
	if !s.workload.isRunning {
		return
	}
	s.after(time.Duration(s.random.ExpFloat64()*float64(s.settings.requestInterval)), s.startOperation)
	t := s.drawTenant()
	if t == nil {
		return
	}
	if s.workload.activeCount >= maxActiveOperations {
		s.runRead(t, func() {}) // Reads go on while the writes are stuck.
		return
	}
	s.workload.activeCount++
	drawElement(s.random, s.workload.operations...)(t, func() { s.workload.activeCount-- })
}

func (s *simulation) listLiveTenants() []*tenant {
	return slices.DeleteFunc(slices.Clone(s.model.tenants), func(t *tenant) bool { return t.isDeleted })
}

// drawTenant returns a tenant that is not deleted, the first ones more often, or nil.
func (s *simulation) drawTenant() *tenant {
	tenants := s.listLiveTenants()
	if len(tenants) == 0 {
		return nil
	}
	return tenants[min(s.random.IntN(len(tenants)), s.random.IntN(len(tenants)))]
}

// drawKey returns a key of t, which has one, and prefers the recent ones.
func (s *simulation) drawKey(t *tenant) *key {
	return t.keys[len(t.keys)-1-s.random.IntN(min(len(t.keys), drawElement(s.random, 3, 30, len(t.keys))))]
}

func (s *simulation) drawPointWrite(t *tenant) *write {
	w := s.newWrite(t, 1+s.random.IntN(3), s.random.IntN(drawElement(s.random, 10, 100, 100, 1000, 8000)))
	w.isBulk = s.drawChance(0.03)
	return w
}

func (s *simulation) runPointAppend(t *tenant, done func()) { s.storeWrite(s.drawPointWrite(t), done) }

func (s *simulation) runBulkAppend(t *tenant, done func()) {
	maxRecordCount := drawElement(s.random, 2, 2, 2, 2, 2, 2, 9)
	if s.drawChance(0.02) {
		maxRecordCount = 50 // More than one grant, and more than one fetch of a copy.
	}
	s.storeWrite(s.newWrite(t, 2+s.random.IntN(maxRecordCount), 33000+s.random.IntN(10000)), done)
}

// runBurst now and then sends enough appends at once to be throttled, and to fill several pages of keys.
func (s *simulation) runBurst(t *tenant, done func()) {
	remainingCount := 1
	if s.workload.burstCount < maxBurstCount && s.drawChance(0.05) {
		s.workload.burstCount++
		remainingCount += s.random.IntN(2500)
	}
	finishWrite := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for range remainingCount {
		s.storeWrite(s.newWrite(t, 1, 8), finishWrite)
	}
}

func (s *simulation) runPipeline(t *tenant, done func()) {
	var previous *write
	remainingCount := 2 + s.random.IntN(5)
	for index := range remainingCount {
		w := s.drawPointWrite(t)
		w.predecessor, previous = previous, w
		s.after(time.Duration(index)*s.settings.networkDelay/2, func() {
			s.storeWrite(w, func() {
				if remainingCount--; remainingCount == 0 {
					done()
				}
			})
		})
	}
}

func (s *simulation) runConditionalAppend(t *tenant, done func()) {
	w := s.drawPointWrite(t)
	w.hasExpectedOffset, w.expectedOffset = true, t.endOffset+drawElement[uint64](s.random, 0, 0, 0, 1)
	s.storeWrite(w, done)
}

// runRepeatedAppend sends an earlier write again, or other records or streams with its key.
func (s *simulation) runRepeatedAppend(t *tenant, done func()) {
	if len(t.appends) == 0 {
		done()
		return
	}
	k := s.drawKey(t)
	w := s.newWriteOfKey(t, k, 1, 20)
	if k.stored != nil && s.drawChance(0.8) {
		w = k.stored.attempt.write
		if s.settings.hasStreams && len(w.records) <= fairlogv1.MaxStreamRecordCount && len(s.model.attempts)%4 == 0 {
			w = w.cloneWithOtherStreams()
		}
	}
	r := s.drawRoute(t)
	s.sendAttempt(r, w, s.drawAttemptOptions(w), func(*fairlogv1.Failure) { done() })
}

func (s *simulation) runKeyQuery(t *tenant, resolve bool, done func()) {
	if len(t.keys) == 0 {
		done()
		return
	}
	s.sendKeyQuery(s.drawRoute(t), t, s.drawKey(t), resolve, func(*fairlogv1.KeyResponse, *fairlogv1.Failure) { done() })
}

func (s *simulation) runResolve(t *tenant, done func()) { s.runKeyQuery(t, true, done) }
func (s *simulation) runLookup(t *tenant, done func())  { s.runKeyQuery(t, false, done) }

func (s *simulation) runRead(t *tenant, done func()) {
	offset := drawElement(s.random, t.endOffset, t.endOffset+1, t.endOffset-min(t.endOffset, 5), t.observedStart, s.random.Uint64N(t.endOffset+1))
	r := s.drawRoute(t)
	if s.drawChance(0.3) {
		r.machine = drawElement(s.random, s.machines...)
	}
	request := nodeapi.ReadRequest{Offset: offset, MaxBytes: drawElement(s.random, 1, 500, 5000, 100000)}
	if index := t.findAppendIndex(offset); offset%4 == 1 && index < len(t.appends) {
		request.Offset, request.SinceTime = 0, t.appends[index].CommitTime+int64(offset/4%2)
	}
	s.sendRead(r, t, request, func(nodeapi.ReadResult, *fairlogv1.Failure) { done() })
}

func (s *simulation) runTail(t *tenant, done func()) {
	s.followLog(t, drawElement(s.random, t.observedStart, t.endOffset, t.endOffset), 1+s.random.IntN(8), done)
}

func (s *simulation) runTrim(t *tenant, done func()) {
	offset := t.observedStart + s.random.Uint64N(t.endOffset-t.observedStart+1)/drawElement[uint64](s.random, 1, 4)
	s.sendTrim(s.drawRoute(t), t, drawElement(s.random, offset, offset, offset, t.endOffset), func(*fairlogv1.Failure) { done() })
}

// runAdminQuery does what the server does for GetTenant.
func (s *simulation) runAdminQuery(t *tenant, done func()) {
	s.callEngine(s.drawRoute(t), call{name: "metadata sync", maxLatency: maxSyncLatency}, func(p *process, finish func(*fairlogv1.Failure)) {
		if usage, _ := p.getShard().GetTenantUsage(t.id); usage.GetEndOffset() > t.endOffset {
			s.fail(checkRead, "node %d reports end offset %d for tenant %d, which ends at %d", p.machine.id, usage.EndOffset, t.id, t.endOffset)
		}
		minVersion := s.metadata.GetVersion()
		p.engine.SyncMetadata(func(failure *fairlogv1.Failure) {
			if failure == nil && p.metadata.GetVersion() < minVersion {
				s.fail(checkRead, "node %d has metadata version %d after a sync, expected at least %d", p.machine.id, p.metadata.GetVersion(), minVersion)
			}
			finish(failure)
		})
	}, func(*fairlogv1.Failure) { done() })
}
