package control

import (
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

const (
	shutdownTimeout = 5 * time.Second
	// shutdownGrace leaves time for the last votes and redirects after the last handoff.
	shutdownGrace = 200 * time.Millisecond
)

// Shutdown implements nodeapi.Engine.
func (n *Node) Shutdown(done func()) {
	if n.failed {
		done()
		return
	}
	n.loop.PauseSiblings()
	n.self.Status.Stopping = true
	n.balance.shutdownDeadline = n.loop.Now() + shutdownTimeout
	n.balance.shutdownDone = append(n.balance.shutdownDone, done)
}

func (n *Node) finishShutdown(now time.Duration) {
	b := &n.balance
	if len(b.shutdownDone) == 0 {
		return
	}
	// A group whose followers are gone or stopping too has nobody to hand off to.
	canHandOff := slices.ContainsFunc(n.groups, func(g *group) bool {
		for _, follower := range g.Replica.GetFollowers() {
			if follower.IsReachable() && !n.getPeer(metadata.GetNodeID(follower.ID)).Status.Stopping {
				return true
			}
		}
		return false
	})
	if canHandOff && now < b.shutdownDeadline {
		return
	}
	for _, done := range b.shutdownDone {
		n.loop.After(shutdownGrace, done)
	}
	b.shutdownDone = nil
}
