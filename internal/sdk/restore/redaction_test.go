package restore

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

func TestStateThatNeedsARedactedRecordOrKeyIsRefused(t *testing.T) {
	state := archivedState{history: &archive.History{Log: groupstate.Log{Start: logstore.Boundary{Offset: 10}, KeyHorizon: 100}}}
	for redaction, isRefused := range map[archive.Redaction]bool{
		{}: false, {EndOffset: 10, LastTime: 99}: false, {EndOffset: 11, LastTime: 99}: true, {EndOffset: 10, LastTime: 100}: true,
	} {
		var tenant tenantRestore
		for _, isRepeated := range []bool{false, true} {
			tenant.state = state
			if err := tenant.checkRedaction(redaction); (err != nil) != isRefused || isRefused && isPermanent(err) != isRepeated {
				t.Errorf("redaction=%+v, isRepeated=%t: error = %v, expected isRefused=%t", redaction, isRepeated, err, isRefused)
			}
		}
	}
}
