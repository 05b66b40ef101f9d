package archive

import (
	"errors"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// The removal of the first append frees less than redactionHeaderBytes.
func TestRedactionRemovesAnExpiredAppendThatFreesNoSpace(t *testing.T) {
	chain := putSegmentOf(t, new(objectstore.Memory), [][]byte{{1}, {1}, {1}})
	err := chain.RedactExpired(groupstate.Progress{StartOffset: 1, KeyHorizon: 2}, groupstate.Progress{})
	knownissue.ExpectFailure(t, "redaction-overwrites-only-copy", errors.Is(err, errBlockOverflow), "error = %v, expected none", err)
}
