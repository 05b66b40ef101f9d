package control

import (
	"errors"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// adoptLostEpochs calls done once the group's tenants have the later epochs of their entries in archived, by tenant ID.
func (g *group) adoptLostEpochs(archived map[uint64]*metadatapb.Tenant, done func(error)) {
	var entries []*metadatapb.Tenant
	for _, tenant := range g.node.metadata.ListGroupTenants(g.ID) {
		if metadata.HasLostEpochs(tenant, archived[tenant.Id]) {
			entries = append(entries, archived[tenant.Id])
		}
	}
	g.Shard.Archiver.OmitUnarchivedRestores(entries, func(entries []*metadatapb.Tenant, err error) {
		if err != nil || len(entries) == 0 {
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
