package control

import (
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers"
)

// raiseFormatVersionIfSupported makes the metadata leader raise the cluster's format version to
// the highest one that the programs of all registered nodes support. A silent node counts with
// metadata.MinFormatVersion, because identity.Gate refuses it if it returns with less.
func (n *Node) raiseFormatVersionIfSupported(now time.Duration) {
	isLeader := n.GetLeader(metadata.GroupID) == n.id
	if !isLeader || n.membership.isRaisingFormat || n.metadata.HasFormatVersion(metadata.MaxFormatVersion) {
		return
	}
	request := &metadatapb.RaiseFormatVersion{FormatVersion: metadata.MaxFormatVersion}
	for _, record := range n.metadata.GetNodes() {
		if !metadata.IsRegistered(record) {
			continue
		}
		switch p := n.getPeer(record.Id); {
		case p == n.self:
		case p.IsHeard(now, peers.ContactTimeout):
			request.FormatVersion = min(request.FormatVersion, p.Status.MaxFormatVersion)
		default:
			request.FormatVersion = metadata.MinFormatVersion
			n.peers.SendStatus(p, true) // An idle node that shares no group with this one sends no status by itself.
		}
		request.NodeIds = append(request.NodeIds, record.Id)
	}
	if n.metadata.HasFormatVersion(request.FormatVersion) {
		return
	}
	n.membership.isRaisingFormat = true
	command := &metadatapb.Command{Operation: &metadatapb.Command_RaiseFormatVersion{RaiseFormatVersion: request}}
	n.ProposeMetadata(command, func(failure *fairlogv1.Failure) {
		n.membership.isRaisingFormat = false
		if failure == nil {
			n.logger.Info("raised the cluster's format version", "format_version", request.FormatVersion)
		}
	})
}
