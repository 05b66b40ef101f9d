package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/logcopy"
)

// Redirection decides whether a redirected tenant continues in the target of its move, whose group is being rebuilt.
type Redirection struct {
	Metadata *metadata.State
	Copies   *logcopy.Group
	Archive  Archive // Nil if the cluster has none.
	Tenant   *metadatapb.Tenant
	Target   *groupstate.Log // The survivor's applied state, or nil.
}

// ChooseCommand calls done on the event loop. The command completes the move if the target was activated, which the
// survivor or an archive that continues the source can show. Otherwise it ends the redirection.
func (r *Redirection) ChooseCommand(done func(*metadatapb.Command, error)) {
	finish := func(completesMove bool, err error) {
		switch {
		case err != nil:
			done(nil, fmt.Errorf("compare the archive of tenant %q with group %d, the source of its move: %w", r.Tenant.Name, r.Tenant.GroupId, err))
		case completesMove:
			done(metadata.NewMoveCompletion(r.Tenant), nil)
		default:
			done(metadata.NewRedirectionEnd(r.Tenant), nil)
		}
	}
	isActivated := r.Target != nil && r.Target.Phase != groupstate.Importing
	if isActivated || r.Archive == nil || r.Metadata.GetGroup(r.Tenant.GroupId).Recovery != nil { // That recovery reads the archive.
		finish(isActivated, nil)
		return
	}
	r.findArchivedLog(func(archived *groupstate.Log, err error) {
		if err != nil || archived == nil || !isLater(archived, cmp.Or(r.Target, &groupstate.Log{})) {
			finish(false, err)
		} else {
			r.checkSourceEndsBefore(archived, finish)
		}
	})
}

// isLater reports whether log has appends after those of other, or the same appends and a later fence.
func isLater(log, other *groupstate.Log) bool {
	return cmp.Or(cmp.Compare(log.EndOffset, other.EndOffset), cmp.Compare(log.LastTime, other.LastTime)) > 0
}

// findArchivedLog passes done the log that a Salvage would adopt from the archive, or nil.
func (r *Redirection) findArchivedLog(done func(*groupstate.Log, error)) {
	tenantID := r.Tenant.Id
	r.Archive.ListPackedParts([]*metadatapb.Tenant{r.Tenant}, func(parts map[uint64][]archive.Part, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		r.Archive.FindPackedLog(r.Metadata.GetTenant(tenantID), parts[tenantID], groupstate.Progress{}, func(packed *archive.PackedLog, err error) {
			switch {
			case err != nil:
				done(nil, err)
			case packed != nil:
				done(&packed.Log, nil)
			default:
				r.Archive.FindChainedLog(r.Metadata.GetTenant(tenantID), groupstate.SegmentID{}, done)
			}
		})
	})
}

// checkSourceEndsBefore fails while only replicas that lack archived appends answer, and none of them is sealed.
func (r *Redirection) checkSourceEndsBefore(archived *groupstate.Log, done func(bool, error)) {
	query := logcopy.LogQuery{GroupID: r.Tenant.GroupId, TenantID: r.Tenant.Id, LogID: r.Tenant.LogId, MinLogID: math.MaxUint64}
	findLongestLog(r.Metadata, r.Copies, query, func(source logcopy.Copy, err error) {
		switch {
		case err != nil:
			done(false, err)
		case source.Target.Phase == groupstate.Sealed:
			done(isLater(archived, source.Target), nil)
		case source.Target.EndOffset >= archived.EndOffset:
			done(false, nil)
		case source.LogID == 0: // The source was dropped if a recovery of the metadata has lost the end of the move.
			done(r.Tenant.SurvivingVersion != 0, nil)
		default:
			done(false, errors.New("no replica that has the end of the log answers: start one, or recover that group"))
		}
	})
}
