package logcopy

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

func TestRequestCoversMoreLogsFromFormatVersion5(t *testing.T) {
	for version, expected := range map[uint32]int{metadata.FormatVersion4: version4RangeCount, metadata.FormatVersion5: logstore.MaxRangeCount} {
		f := newFixture(t, logstore.MaxRangeCount+1, 1)
		raise := &metadatapb.Command_RaiseFormatVersion{RaiseFormatVersion: &metadatapb.RaiseFormatVersion{FormatVersion: version}}
		if failure := f.receiver.Metadata.Apply(1, &metadatapb.Command{Operation: raise}); failure != nil {
			t.Fatal(failure)
		}
		actual := 0
		f.receiver.onRequest = func(request *peerpb.Request) {
			if request.Method == peerpb.Request_FETCH_RECORDS {
				actual = max(actual, len(decodeRanges(request.Data)))
			}
		}
		if !f.copySnapshot() || actual != expected {
			t.Errorf("most ranges of a request at format version %d = %d, expected %d", version, actual, expected)
		}
	}
}
