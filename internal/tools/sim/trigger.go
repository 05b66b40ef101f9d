package sim

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/replica"
)

// trigger is a fault that waits for a Raft message, and so hits the short steps of elections,
// snapshots and membership changes, which a fault at a random time rarely does.
type trigger struct {
	messageType raftpb.MessageType // MsgApp stands for one with a configuration change.
	skipCount   int                // Matching messages that pass first.
	// inject, if set, replaces the random fault.
	inject func(m *machine)
}

func (s *simulation) armTrigger(m *machine) {
	messageType := drawElement(s.random, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgTimeoutNow, raftpb.MsgSnap, raftpb.MsgApp)
	s.injector.trigger = &trigger{messageType: messageType}
	if messageType != raftpb.MsgSnap && messageType != raftpb.MsgApp && s.drawChance(0.5) {
		s.transferRandomLeader(m)
	}
}

// fireTrigger injects a fault at the sender or receiver of message, if the trigger waits for it.
func (s *simulation) fireTrigger(sender *process, message *replica.Message) {
	isChange := func(entry replica.Entry) bool { return entry.Type != raftpb.EntryNormal }
	armed := s.injector.trigger
	if armed == nil || armed.messageType != message.Type ||
		message.Type == raftpb.MsgApp && !slices.ContainsFunc(message.Entries, isChange) {
		return
	}
	if armed.skipCount--; armed.skipCount >= 0 {
		return
	}
	if s.drawChance(0.6) {
		s.injector.trigger = nil
	}
	m, generation := drawElement(s.random, sender.machine, sender.machine, s.getMachine(metadata.GetNodeID(message.To))), s.injector.generation
	s.after(s.drawDuration(0, drawElement(s.random, 0, 2*(s.settings.networkDelay+s.settings.syncTime), 30*time.Millisecond)), func() {
		if s.injector.generation != generation || m.process == nil {
			return
		}
		s.recordEvent("fault: triggered by a message", m.id)
		if armed.inject != nil {
			armed.inject(m)
			return
		}
		switch s.random.IntN(8) {
		case 0:
			s.pauseNode(m)
		case 1:
			s.isolateNode(m)
		case 2:
			s.stallDisk(m)
		case 3:
			s.crashAllNodes()
		case 4, 5:
			s.restoreAnyBackup(m)
		default:
			m.process.crash(true)
		}
	})
}
