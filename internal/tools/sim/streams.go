package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
)

// streamNameCount is the number of streams that a tenant's writes draw from. A few of them get most records.
const streamNameCount = 60

// forcesStreams gives the writes of every simulation streams. Only a flag of the tests sets it.
var forcesStreams bool

// streamModel has, by name, the append with each version of a stream, from version 1 on.
type streamModel map[string][]*storedAppend

// findVersion returns the version of a stream when its log ended at endOffset.
func (m streamModel) findVersion(name string, endOffset uint64) uint64 {
	return uint64(sort.Search(len(m[name]), func(index int) bool { return m[name][index].FirstOffset >= endOffset }))
}

func (m *streamModel) addAppend(stored *storedAppend) {
	if *m == nil {
		*m = streamModel{}
	}
	for _, name := range stored.attempt.write.streams {
		(*m)[name] = append((*m)[name], stored)
	}
}

// removeAppend reverts the last addAppend.
func (m streamModel) removeAppend(stored *storedAppend) {
	for _, name := range stored.attempt.write.streams {
		m[name] = m[name][:len(m[name])-1]
	}
}

// formatStreamName returns names that idempotency keys have too.
func formatStreamName(index int) string { return fmt.Sprint("key-", index) }

func drawStreamName(random *rand.Rand) string {
	return formatStreamName(random.IntN(drawElement(random, 1, 3, streamNameCount)))
}

func (t *tenant) hashStream(name string) keyindex.StreamKey {
	return keyindex.StreamKey(keyindex.NewHasher(hashSecret).MakeKey(t.id, []byte(name)).Hash)
}

// addStreams gives most writes streams. It does not draw from s.random, so a script keeps its other draws.
func (s *simulation) addStreams(w *write) {
	random := rand.New(rand.NewPCG(w.digest, uint64(len(w.tenant.keys))))
	if s.settings.hasStreams && len(w.records) <= fairlogv1.MaxStreamRecordCount && random.IntN(8) > 0 {
		for range w.records {
			w.streams = append(w.streams, drawStreamName(random))
		}
	}
}

// cloneWithOtherStreams reverses the streams of w. If that changes nothing, it removes them, or adds one.
func (w *write) cloneWithOtherStreams() *write {
	clone := *w
	clone.streams, clone.expectedVersions = slices.Clone(w.streams), nil
	switch slices.Reverse(clone.streams); {
	case len(w.streams) == 0:
		clone.streams = slices.Repeat([]string{formatStreamName(0)}, len(w.records))
	case slices.Equal(clone.streams, w.streams):
		clone.streams = nil
	}
	return &clone
}

// runVersionedAppend expects the versions of some of its own streams and of others. Concurrent writes make many stale.
func (s *simulation) runVersionedAppend(t *tenant, done func()) {
	w := s.drawPointWrite(t)
	w.expectedVersions = map[string]uint64{}
	for range 1 + s.random.IntN(3) {
		name := drawElement(s.random, append(slices.Clip(w.streams), drawStreamName(s.random))...)
		w.expectedVersions[name] = max(uint64(len(t.streams[name]))+drawElement[uint64](s.random, 0, 1, 1, 1, 1, 1, 1, 2), 1) - 1
	}
	s.storeWrite(w, done)
}

func (s *simulation) runStreamRead(t *tenant, done func()) {
	name := drawStreamName(s.random)
	selection := nodeapi.StreamRead{Name: []byte(name), IsBackward: s.drawChance(0.5)}
	selection.FromVersion = drawElement(s.random, 0, s.random.Uint64N(uint64(len(t.streams[name]))+3))
	r := s.drawRoute(t)
	if s.drawChance(0.3) {
		r.machine = drawElement(s.random, s.machines...)
	}
	s.sendStreamRead(r, t, selection, drawElement(s.random, 1, 500, 5000, 1<<20), func(nodeapi.ReadResult, *fairlogv1.Failure) { done() })
}

func (s *simulation) sendStreamRead(r route, t *tenant, selection nodeapi.StreamRead, maxBytes int, done func(nodeapi.ReadResult, *fairlogv1.Failure)) {
	request := nodeapi.ReadRequest{TenantID: t.id, MaxBytes: maxBytes, Stream: &selection}
	var answer nodeapi.ReadResult
	s.callEngine(r, call{name: "stream read"}, func(p *process, finish func(*fairlogv1.Failure)) {
		floor := t.getBounds()
		p.getShard().Read(request, func(result nodeapi.ReadResult, failure *fairlogv1.Failure) {
			answer = result
			s.checkStreamRead(t, request, floor, result, failure)
			finish(failure)
		})
	}, func(failure *fairlogv1.Failure) { done(answer, failure) })
}

func (w *write) convertStreams() *nodeapi.AppendStreams {
	streams, failure := nodeapi.NewAppendStreams(len(w.records), w.streams, w.expectedVersions)
	if failure != nil {
		panic(failure.Message)
	}
	return streams
}
