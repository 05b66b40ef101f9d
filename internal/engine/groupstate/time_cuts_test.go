package groupstate

import (
	"math"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/codec"
)

func TestTimeCutsConvertInBothDirectionsAndSurviveEncoding(t *testing.T) {
	cuts := TimeCuts{}.add(timeCut{10, 20}).add(timeCut{40, 50}).add(timeCut{30, 60}).add(timeCut{31, 61})
	for commitTime, expected := range map[int64]int64{9: 9, 10: 10, 20: 10, 21: 11, 30: 20, 45: 20, 61: 20, 62: 21} {
		if actual := cuts.FindDate(commitTime); actual != expected {
			t.Errorf("FindDate(%d) = %d, expected %d", commitTime, actual, expected)
		}
	}
	for date, expected := range map[int64]int64{10: 10, 11: 21, 20: 30, 21: 62, math.MaxInt64 - 1: math.MaxInt64} {
		if actual := cuts.FindCommitTime(date); actual != expected {
			t.Errorf("FindCommitTime(%d) = %d, expected %d", date, actual, expected)
		}
	}
	timeline := Timeline{Cuts: cuts}
	timeline.addCommit(62, 5)
	reader := codec.NewReader(timeline.encode(nil, 5))
	if actual := decodeTimeline(&reader, 5); !slices.Equal(actual.Cuts, cuts) || actual.last != timeline.last {
		t.Errorf("decoded timeline = %+v, expected %+v", actual, timeline)
	}
}
