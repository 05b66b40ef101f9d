package bench

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

// A tenant stores 400 of its 500 appends per second, and the fake log's tail delivers up to 800.
const tailWorkload = `
duration: 9s
cluster: {retention_age: 1s}
populations:
  - {name: writers, tenants: 2, rate: 1000, record_bytes: {median: 100, sigma: 0.2}, records_per_append: 2}
  - {name: projector, same_tenants_as: writers, class: tail, clients: 1,
     active: [{from: 0s, to: 1s}, {from: 3s, to: 6s}, {from: 8s, to: 9s}]}
expect: {max_catch_up: 2s}
`

// runVerifiedWorkload runs the load and the payload samples against log, calls afterLoad, and verifies.
func runVerifiedWorkload(t *testing.T, source string, log *fakeLog, afterLoad func()) (*generator, *report.Report) {
	t.Helper()
	g := newTestGenerator(t, source, 0, 1, log)
	var sampler sync.WaitGroup
	sampler.Go(func() { g.samplePayloads(t.Context(), log) })
	g.generateLoad(t.Context())
	sampler.Wait()
	afterLoad()
	if err := g.verify(t.Context(), log); err != nil {
		t.Fatal(err)
	}
	g.finishMeasurement()
	return g, report.Build(g.workload, g.measurement)
}

func TestTailResumesAndReportsEachCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, r := runVerifiedWorkload(t, tailWorkload, newFakeLog(), func() {})
		checkFailures(t, g, "")
		// A lag of 2 s falls by 1 s per second, and the last window is too short for that.
		catchUps := r.Populations["projector"].CatchUps
		checkNear(t, "catch-up after 2 s", catchUps[1], 1750, 0.1)
		if !catchUps[2].IsInfinite() || !r.Checks[0].Passed || !r.Checks[1].Passed || r.Checks[2].Passed {
			t.Errorf("checks = %+v, expected only the last catch-up to fail, as infinite", r.Checks)
		}
		checkNear(t, "appends compared", r.Verification.ObservedCount, 8*800, 0.05)
	})
}

func TestTailDetectsEachWrongAnswer(t *testing.T) {
	for expectedFailure, editBatch := range map[string]func(*client.TailBatch){
		"has other content":        func(b *client.TailBatch) { b.Records[0].Data = make([]byte, len(b.Records[0].Data)) },
		"has offset 1, expected 0": func(b *client.TailBatch) { b.Records = b.Records[1:] },
		"differ from those stored": func(b *client.TailBatch) { b.Records[0].Data = b.Records[0].Data[:5] },
	} {
		synctest.Test(t, func(t *testing.T) {
			log := newFakeLog()
			log.editBatch = editBatch
			g, _ := runVerifiedWorkload(t, tailWorkload, log, func() {})
			checkFailures(t, g, expectedFailure)
		})
	}
}

func (f *fakeLog) trimAllRecords() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name, records := range f.records {
		f.startOffsets[name] = uint64(len(records))
	}
}

func TestTailCountsATrimmedOffsetAsFailedAndContinues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := newFakeLog()
		time.AfterFunc(2500*time.Millisecond, log.trimAllRecords)
		g, r := runVerifiedWorkload(t, tailWorkload, log, func() {})
		checkFailures(t, g, "")
		if p := r.Populations["projector"]; p.RefusalsByReason["OFFSET_TRIMMED"] != 2 || p.CatchUps[1].IsInfinite() {
			t.Errorf("refusals = %v and catch-ups = %v, expected one refusal per tenant and a catch-up", p.RefusalsByReason, p.CatchUps)
		}
	})
}

func TestSamplesComparePayloadsThatRetentionTrimsLater(t *testing.T) {
	const source = "{duration: 4s, cluster: {retention_age: 1s}, populations: [{name: writers, tenants: 1, rate: 50, record_bytes: 9}]}"
	for expectedFailure, editRecord := range map[string]func([]byte) []byte{
		"":                         func(data []byte) []byte { return data },
		"has other content":        func(data []byte) []byte { return make([]byte, len(data)) },
		"differ from those stored": func(data []byte) []byte { return data[:5] },
	} {
		synctest.Test(t, func(t *testing.T) {
			log := newFakeLog()
			log.answer = func(_ int, request client.AppendRequest) (client.AppendResult, bool, error) {
				request.Records = [][]byte{editRecord(request.Records[0])}
				return log.storeAppend(request), true, nil
			}
			g, r := runVerifiedWorkload(t, source, log, log.trimAllRecords)
			checkFailures(t, g, expectedFailure)
			if r.Verification.ReadBackCount != 0 || r.Passed != (expectedFailure == "") {
				t.Errorf("verification = %+v with failures %q, expected the samples alone to decide", r.Verification, r.Failures)
			}
		})
	}
}
