package archiver

import (
	"cmp"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// A term notices the loss of a pack only if it has uploaded or listed that pack. So once for each log, it checks that the
// group's packs have all that follows the chain. Otherwise the log gets a segment, also if another group's packs have the rest.

// uploadPosition is the end of the appends and of the fences that some objects have.
type uploadPosition struct {
	offset  uint64
	keyTime int64
}

func getUploadPosition(progress groupstate.Progress) uploadPosition {
	return uploadPosition{progress.End.Offset, progress.KeyTime}
}

func (p uploadPosition) includesPosition(other uploadPosition) bool {
	return p.offset >= other.offset && p.keyTime >= other.keyTime
}

// uploadRange is what a part adds to the earlier ones.
type uploadRange struct{ start, end uploadPosition }

// packedRange is what only packs have of a log, and the parts that a collectionPass has found of it.
type packedRange struct {
	uploadRange
	tracker  *tracker
	logEpoch uint64
	parts    []uploadRange
}

// addPart ignores a part that continues an export of keys, whose earlier parts a position cannot describe.
func (r *packedRange) addPart(part archive.Part) {
	if part.LogEpoch == r.logEpoch && part.PreviousKeyCursorHash == 0 {
		r.parts = append(r.parts, uploadRange{
			start: uploadPosition{part.PreviousOffset, part.GetPreviousKeyTime()}, end: uploadPosition{part.EndOffset, part.GetProgress().KeyTime},
		})
	}
}

func (r *packedRange) hasAllParts() bool {
	slices.SortFunc(r.parts, func(a, b uploadRange) int {
		return cmp.Or(cmp.Compare(a.start.offset, b.start.offset), cmp.Compare(a.start.keyTime, b.start.keyTime))
	})
	reached := r.start
	for _, part := range r.parts {
		if reached.includesPosition(part.start) {
			reached = uploadPosition{max(reached.offset, part.end.offset), max(reached.keyTime, part.end.keyTime)}
		}
	}
	return reached.includesPosition(r.end)
}

// listUncheckedPacks returns, by tenant ID, the ranges of the logs that no pass of this term has checked.
func (g *Group) listUncheckedPacks() map[uint64]*packedRange {
	s, ranges := g.service, map[uint64]*packedRange{}
	for _, t := range g.trackers {
		if t.chain.arePacksChecked || t.log.Phase != groupstate.Active || s.lacksLocation(t.log) {
			continue
		}
		state := t.log.GetArchive()
		if t.chain.arePacksChecked = state.Chained.Includes(state.Uploaded); !t.chain.arePacksChecked {
			ranges[t.log.TenantID] = &packedRange{
				uploadRange: uploadRange{getUploadPosition(state.Chained), getUploadPosition(state.Uploaded)},
				tracker:     t, logEpoch: metadata.GetLogEpoch(s.config.Metadata.GetTenant(t.log.TenantID)),
			}
		}
	}
	return ranges
}

// replaceMissingParts follows a complete pass.
func (g *Group) replaceMissingParts(pass *collectionPass) {
	hasLostPack := len(pass.expectedNames) > 0
	for tenantID, expected := range pass.expectedParts {
		c := &expected.tracker.chain
		if c.arePacksChecked = true; !expected.hasAllParts() {
			c.flushedAt = g.term.GetElapsed()
			hasLostPack = hasLostPack || !archive.HasMoved(g.service.config.Metadata.GetTenant(tenantID))
		}
	}
	if hasLostPack {
		g.suspectRollback()
	}
}
