package metadata

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A restored disk cannot know whether its lost state had a replica of an added group. So no such replica starts before
// the metadata has recorded a boot for it, and that boot knows that it is the first.

// GetFirstBootID returns the boot that may start replicaID first, or 0 if none may yet. isTracked is false if group, which
// may be nil, has no such record for it.
func GetFirstBootID(group *metadatapb.Group, replicaID uint64) (bootID uint64, isTracked bool) {
	if index := slices.Index(group.GetInitialReplicas(), replicaID); index >= 0 && index < len(group.FirstBootIds) {
		return group.FirstBootIds[index], true
	}
	return 0, false
}

// addUnstartedGroups is addGroups for a cluster that has been founded.
func (s *State) addUnstartedGroups(count int) *fairlogv1.Failure {
	previousCount := len(s.groups)
	failure := s.addGroups(count)
	if s.HasFormatVersion(FormatVersion5) {
		for _, group := range s.groups[previousCount:] { // No reader has these records yet.
			group.FirstBootIds = make([]uint64, len(group.InitialReplicas))
		}
	}
	return failure
}

func (s *State) recordFirstBoot(request *metadatapb.RecordFirstBoot) *fairlogv1.Failure {
	if failure := s.CheckFormatVersion(FormatVersion5, "the record of a replica's first boot"); failure != nil {
		return failure
	}
	s.groups = slices.Clone(s.groups)
	for _, group := range s.groups {
		for index, bootID := range group.FirstBootIds {
			if bootID == 0 && slices.Contains(request.ReplicaIds, group.InitialReplicas[index]) {
				s.groups[group.Id] = proto.CloneOf(s.groups[group.Id])
				s.groups[group.Id].FirstBootIds[index] = request.BootId
			}
		}
	}
	s.topologyVersion.Add(1)
	return nil
}

// forgetFirstBoots follows the loss of the last metadata commands, which can have recorded other boots.
func (s *State) forgetFirstBoots() {
	s.groups = slices.Clone(s.groups)
	for groupID, group := range s.groups {
		s.groups[groupID] = proto.CloneOf(group)
		s.groups[groupID].FirstBootIds = nil
	}
}
