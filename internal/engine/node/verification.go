package node

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// verifyLogs reports the logs that recovered metadata may be wrong about. Every recovery changes the topology.
func (l *leadership) verifyLogs() {
	n := l.node
	if l.verifiedTopologyVersion == n.metadata.GetTopologyVersion() {
		return
	}
	if l.verifiedTopologyVersion = n.metadata.GetTopologyVersion(); l.VerifyLogs(l.group.id) == nil {
		return
	}
	retry := func(*fairlogv1.Failure) { l.verifiedTopologyVersion = 0 }
	l.ConfirmReads(func(failure *fairlogv1.Failure) {
		request := l.VerifyLogs(l.group.id)
		if failure != nil || request == nil {
			retry(failure)
			return
		}
		n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: request}}, retry)
	})
}
