package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

// Limits of one append message, and of one disk read for it. One entry can exceed the size.
const (
	maxMessageBytes   = 512 << 10
	maxMessageEntries = 512
)

func (r *Replica) sendProbe(follower *Follower) {
	follower.idleTicks = 0
	if follower.nextIndex <= r.log.baseIndex {
		follower.changeState(awaitingSnapshot)
		return
	}
	r.sendAppend(follower, nil)
}

func (r *Replica) sendAppend(follower *Follower, entries []Entry) {
	r.sendEntriesAfter(follower, follower.nextIndex-1, entries, nil)
	follower.nextIndex += uint64(len(entries))
}

// sendEntriesAfter releases the buffers of entries.
func (r *Replica) sendEntriesAfter(follower *Follower, previousIndex uint64, entries []Entry, context []byte) {
	r.sendMessage(Message{
		Type: raftpb.MsgApp, GroupID: r.groupID, From: r.id, To: follower.ID, Term: r.log.term,
		Index: previousIndex, LogTerm: r.log.getInfo(previousIndex).term, Commit: r.log.appliedIndex, Entries: entries, Context: context,
	})
	for _, entry := range entries {
		entry.Buffer.Release()
	}
	clear(entries)
}

// SendEntries sends follower its next entries until their payload reaches budgetBytes, and returns
// that payload's size. Entries that have left memory are read from disk for a later call, if mayReadDisk is set.
// Otherwise they wait for StartLoad.
func (r *Replica) SendEntries(follower *Follower, budgetBytes int, mayReadDisk bool) (sentBytes int) {
	if follower.state != streaming {
		return 0
	}
	if follower.nextIndex <= r.log.baseIndex && !follower.stream.isBuffered(follower.nextIndex) {
		follower.changeState(awaitingSnapshot)
		return 0
	}
	for gapEnd := r.findGapEnd(follower); follower.nextIndex <= gapEnd && sentBytes < budgetBytes; {
		entries := r.takeEntries(follower, min(budgetBytes-sentBytes, maxMessageBytes))
		if len(entries) == 0 {
			follower.fedFromDisk = true
			if mayReadDisk && !follower.loading {
				r.startLoadUpTo(follower, r.findMessageEnd(follower.nextIndex, maxMessageBytes)).ReadRecords()
			}
			break
		}
		sentBytes += r.log.countBytes(follower.nextIndex-1, follower.nextIndex-1+uint64(len(entries)))
		r.sendAppend(follower, entries)
	}
	follower.behind = follower.nextIndex <= r.log.getLastIndex()
	follower.fedFromDisk, follower.hasUsedSnapshot = follower.fedFromDisk && follower.behind, follower.hasUsedSnapshot && follower.behind
	return sentBytes
}

// findMessageEnd returns the last index of a message from firstIndex with about maxBytes of payload.
func (r *Replica) findMessageEnd(firstIndex uint64, maxBytes int) uint64 {
	index, limit := firstIndex, min(r.log.getLastIndex(), firstIndex+maxMessageEntries-1)
	for index < limit && r.log.countBytes(firstIndex-1, index) < maxBytes {
		index++
	}
	return index
}

// takeEntries returns the follower's next entries that are in memory, with a reference to each one's Buffer.
func (r *Replica) takeEntries(follower *Follower, maxBytes int) []Entry {
	entries := follower.loaded
	follower.loaded = nil
	if len(entries) > 0 && follower.loadedIndex == follower.nextIndex {
		count := min(len(entries), int(r.findMessageEnd(follower.nextIndex, maxBytes)-follower.nextIndex)+1)
		if count < len(entries) {
			follower.loaded, follower.loadedIndex = entries[count:], follower.nextIndex+uint64(count)
		}
		return entries[:count]
	}
	if follower.loading {
		return nil
	}
	entries = r.takeCachedEntries(follower.nextIndex, r.findMessageEnd(follower.nextIndex, maxBytes))
	follower.fedFromDisk = follower.fedFromDisk && len(entries) == 0
	return entries
}

// takeCachedEntries returns the entries from firstIndex to lastIndex, up to the first that has left memory.
func (r *Replica) takeCachedEntries(firstIndex, lastIndex uint64) []Entry {
	entries := r.outgoingEntries[:0]
	for index := firstIndex; index <= lastIndex; index++ {
		entry := r.log.getEntry(index)
		if location := r.log.getPayloadLocation(index); index <= r.log.appliedIndex && location.Length > 0 {
			entry.Buffer = bufferpool.Allocate(int(location.Length))
			if entry.Data = entry.Buffer.Data; !r.host.ReadCached(location, entry.Data) {
				entry.Buffer.Release()
				break
			}
		} else {
			entry.Buffer.Retain()
		}
		entries = append(entries, entry)
	}
	r.outgoingEntries = entries
	return entries
}
