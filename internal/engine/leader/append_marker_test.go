package leader_test

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/wire/importkey"
)

const appendMarkerKey = "import/test/" + importkey.AppendMarkerSuffix

func TestAppendMarkerExpiresWithTheLastKeyOfItsImport(t *testing.T) {
	for _, isBulk := range []bool{false, true} {
		f := leadertest.New(t, "a")
		for _, key := range []string{"import/test/0/0", "import/test/0/1", "import/test/0/2"} {
			f.Loop.Advance(time.Minute)
			var submitted *attempt
			if isBulk {
				submitted = submitAppend(f, "a", key, makeBulk)
				f.Commit()
				f.Set.AddChunk(&submitted.request, bufferpool.Wrap(record.EncodeBody(nil, [][]byte{[]byte(key)})))
			} else {
				submitted = submitAppend(f, "a", key)
			}
			f.Commit()
			expectOutcome(t, "stored", submitted)
		}
		logID := f.Metadata.GetTenantByName("a").LogId
		for horizonOffset, expected := range []string{"KEY_FENCED", "OFFSET_MISMATCH"} {
			f.Leadership.AddCommands(groupstate.Batch{}.SetHorizon(logID, f.State.Logs[logID].LastTime+int64(horizonOffset)), nil)
			f.Leadership.ProposeEntry()
			f.Commit()
			probe := submitAppend(f, "a", appendMarkerKey, func(request *nodeapi.Append) { request.HasExpectedOffset = true })
			f.Commit()
			expectOutcome(t, expected, probe)
		}
	}
}

func TestAppendCannotStoreAnAppendMarker(t *testing.T) {
	f := leadertest.New(t, "a")
	submitted := submitAppend(f, "a", appendMarkerKey)
	f.Commit()
	expectOutcome(t, "INVALID_ARGUMENT", submitted)
	expectIdle(t, f)
}
