package rollback

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// awaitsFirstBoot reports whether m, of an added group, may not start because the metadata has no first boot for it.
// A replica that knows of an election has started before, so only this node's metadata lacks the record.
func (s *Clearance) awaitsFirstBoot(m *member) bool {
	if m.stage != waiting || m.replica.GetTerm() > 1 {
		return false
	}
	bootID, isTracked := metadata.GetFirstBootID(s.Metadata.GetGroup(m.groupID), m.replica.GetID())
	return isTracked && bootID == 0
}

// isFirstBoot reports whether no earlier boot, on any copy of the disk, has started m.
func (s *Clearance) isFirstBoot(m *member) bool {
	bootID, isTracked := metadata.GetFirstBootID(s.Metadata.GetGroup(m.groupID), m.replica.GetID())
	return isTracked && bootID == s.Witnesses.GetOwnMark().BootID
}

// recordFirstBoot proposes this boot for the replicas that await one.
func (s *Clearance) recordFirstBoot() {
	var replicaIDs []uint64
	for _, m := range s.members {
		if s.awaitsFirstBoot(m) {
			replicaIDs = append(replicaIDs, m.replica.GetID())
		}
	}
	if len(replicaIDs) == 0 || s.isRecordingFirstBoot || !s.Host.IsMetadataCurrent() {
		return
	}
	s.isRecordingFirstBoot = true
	request := &metadatapb.RecordFirstBoot{BootId: s.Witnesses.GetOwnMark().BootID, ReplicaIds: replicaIDs}
	s.Host.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_RecordFirstBoot{RecordFirstBoot: request}},
		func(failure *fairlogv1.Failure) { s.isRecordingFirstBoot, s.firstBootFailure = false, failure })
}
