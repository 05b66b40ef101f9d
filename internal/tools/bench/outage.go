package bench

import (
	"sync/atomic"
	"time"

	"github.com/hollowmere/fairlog/internal/tools/bench/report"
)

// millisecondSet is a bitmap of the milliseconds of a run. It is safe for concurrent use.
type millisecondSet []atomic.Uint64

// addRange adds the milliseconds from first to last, inclusive, as far as the set reaches.
func (s millisecondSet) addRange(first, last int64) {
	for word := first / 64; word <= min(last/64, int64(len(s))-1); word++ {
		mask := ^uint64(0) << max(0, first-word*64) & (^uint64(0) >> max(0, word*64+63-last))
		if s[word].Load()&mask != mask { // Most calls change nothing, and a load keeps the cache line shared.
			s[word].Or(mask)
		}
	}
}

func (s millisecondSet) contains(millisecond int64) bool {
	return s[millisecond/64].Load()>>(millisecond%64)&1 == 1
}

// groupActivity records when a group had in-share writes waiting, and when it acknowledged one.
type groupActivity struct {
	groupID      uint32
	waiting      millisecondSet
	acknowledged millisecondSet
}

func newGroupActivity(groupID uint32, length time.Duration) *groupActivity {
	wordCount := length.Milliseconds()/64 + 1
	return &groupActivity{groupID: groupID, waiting: make(millisecondSet, wordCount), acknowledged: make(millisecondSet, wordCount)}
}

func (g *groupActivity) recordWrite(scheduled, end time.Duration, isAcknowledged bool) {
	g.waiting.addRange(scheduled.Milliseconds(), end.Milliseconds())
	if isAcknowledged {
		g.acknowledged.addRange(end.Milliseconds(), end.Milliseconds())
	}
}

// findLongestOutage returns the longest interval, from instant on, with writes waiting and none acknowledged.
func (g *groupActivity) findLongestOutage(instant time.Duration) report.Outage {
	var longest report.Outage
	var length int64
	for millisecond := instant.Milliseconds(); millisecond < int64(len(g.waiting))*64; millisecond++ {
		if !g.waiting.contains(millisecond) || g.acknowledged.contains(millisecond) {
			length = 0
		} else if length++; report.Milliseconds(length) > longest.Duration {
			longest = report.Outage{Duration: report.Milliseconds(length), GroupID: g.groupID, FromSeconds: float64(millisecond+1-length) / 1000}
		}
	}
	return longest
}
