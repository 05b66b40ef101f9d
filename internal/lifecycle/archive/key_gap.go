package archive

import (
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// keyCoverage describes the keys that a set of parts has without a gap.
type keyCoverage struct {
	endOffset    uint64 // Of the appends, trimmed ones included.
	keyTime      int64  // Of the fences.
	cursorHashes map[uint64]bool
	logEpoch     uint64 // The uploads of this epoch replace the packs of the earlier ones.
}

func (c *keyCoverage) addPart(part Part) {
	c.endOffset = max(c.endOffset, part.EndOffset)
	c.keyTime = max(c.keyTime, part.GetPreviousKeyTime(), part.GetProgress().KeyTime)
	c.cursorHashes[part.KeyCursorHash] = true
	if part.hasAllKeys() {
		c.logEpoch = max(c.logEpoch, part.LogEpoch)
	}
}

// hasKeysBefore reports whether c has every key that part leaves to earlier parts.
func (c *keyCoverage) hasKeysBefore(part Part) bool {
	if part.LogEpoch < c.logEpoch {
		return true
	}
	if part.PreviousOffset > c.endOffset || part.GetPreviousKeyTime() > c.keyTime {
		return false
	}
	if part.PreviousKeyCursorHash == 0 || c.cursorHashes[part.PreviousKeyCursorHash] {
		return true
	}
	log := part.DecodeLog() // A segment can have replaced the first parts of the export.
	return log.LastTime <= c.keyTime && log.Start.Offset <= c.endOffset
}

// checkKeyGaps returns ErrGap if a pack follows a missing object with only keys, which leaves no gap in the offsets.
// It needs no object for the keys of known.
func (h *History) checkKeyGaps(known groupstate.Progress) error {
	coverage := keyCoverage{
		endOffset: known.End.Offset, keyTime: max(h.Log.GetExpiryHorizon()-1, known.KeyTime), cursorHashes: map[uint64]bool{}, logEpoch: h.head.GetLogEpoch(),
	}
	var unverified []Part
	for _, part := range append([]Part{h.head.Part}, h.packed...) {
		if part.Part == nil {
			continue
		}
		if !strings.HasPrefix(part.ObjectName, tenantsDirectory) { // A segment links to its predecessors.
			unverified = append(unverified, part)
			continue
		}
		coverage.addPart(part)
		precedesRecovery := part.LogEpoch < metadata.GetLogEpoch(h.tenant)
		if precedesRecovery || part.PreviousKeyTime == nil { // Only this upper bound of the earlier objects is known.
			coverage.keyTime = max(coverage.keyTime, part.DecodeLog().LastTime)
		}
	}
	for len(unverified) > 0 {
		index := slices.IndexFunc(unverified, coverage.hasKeysBefore)
		if index < 0 {
			return gapCause{newCorruptError(unverified[0].ObjectName,
				"continues keys of tenant %q that are in a missing object: the earlier objects end at offset %d and commit time %d",
				h.tenant.Name, coverage.endOffset, coverage.keyTime)}
		}
		coverage.addPart(unverified[index])
		unverified = slices.Delete(unverified, index, index+1)
	}
	return nil
}
