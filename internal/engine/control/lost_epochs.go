package control

import (
	"errors"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// adoptLostEpochs calls done once the group's tenants have the later epochs of their entries in archived, by tenant ID, and
// each restore whose log can have served has ended.
func (g *group) adoptLostEpochs(archived map[uint64]*metadatapb.Tenant, done func(error)) {
	var entries, restoreEnds []*metadatapb.Tenant
	for _, tenant := range g.node.metadata.ListGroupTenants(g.ID) {
		log := g.State.Logs[tenant.LogId]
		if metadata.IsRestoring(tenant) && tenant.SurvivingVersion != 0 && log != nil && log.Phase != groupstate.Importing {
			restoreEnds = append(restoreEnds, g.findRestoreEnd(tenant, archived[tenant.Id], log))
		} else if metadata.HasLostEpochs(tenant, archived[tenant.Id]) {
			entries = append(entries, archived[tenant.Id])
		}
	}
	g.Shard.Archiver.OmitUnarchivedRestores(entries, func(entries []*metadatapb.Tenant, err error) {
		if entries = append(entries, restoreEnds...); err != nil || len(entries) == 0 {
			done(err)
			return
		}
		command := &metadatapb.Command{Operation: &metadatapb.Command_AdoptEpochs{AdoptEpochs: &metadatapb.AdoptEpochs{Entries: entries}}}
		g.node.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
			if failure != nil {
				err = errors.New(failure.Message)
			}
			done(err)
		})
	})
}

// findRestoreEnd returns the entry with which tenant continues in its activated log. archived may be nil.
func (g *group) findRestoreEnd(tenant, archived *metadatapb.Tenant, log *groupstate.Log) *metadatapb.Tenant {
	if metadata.HasLostEpochs(tenant, archived) && !metadata.IsRestoring(archived) {
		return archived
	}
	epochID := log.GetArchive().Head.LogEpoch // The log's segments stay valid.
	if epochID <= metadata.GetLogEpoch(tenant) {
		epochID = g.node.metadata.GetNextID()
	}
	return metadata.InferRestoreEnd(tenant, epochID, &metadatapb.LogState{StartOffset: log.Start.Offset, EndOffset: log.EndOffset, LastTime: log.LastTime})
}
