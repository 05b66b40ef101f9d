package node

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// verifyLogs reports the logs that recovered metadata may be wrong about. Every recovery changes the topology.
func (l *leadership) verifyLogs() {
	n := l.node
	if l.verifiedTopologyVersion == n.metadata.GetTopologyVersion() || n.loop.Now() < l.nextVerificationAt {
		return
	}
	if _, isNeeded := l.VerifyLogs(l.group.id); !isNeeded {
		l.verifiedTopologyVersion = n.metadata.GetTopologyVersion()
		return
	}
	// An attempt can go to the lost metadata leader, so the next one does not wait for its timeout.
	l.nextVerificationAt = n.loop.Now() + recoveryRetryDelay
	l.ConfirmReads(func(failure *fairlogv1.Failure) {
		request, _ := l.VerifyLogs(l.group.id)
		if failure != nil || request == nil {
			return
		}
		n.ProposeMetadata(&metadatapb.Command{Operation: &metadatapb.Command_VerifyLogs{VerifyLogs: request}}, func(*fairlogv1.Failure) {})
	})
}
