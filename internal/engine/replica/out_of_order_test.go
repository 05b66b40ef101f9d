package replica

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// startBufferingCluster returns a cluster whose replica 3 lacks "a" and "b", which wait for a disk read, and has buffered "c" and "d[body]".
func startBufferingCluster(t *testing.T) *testCluster {
	cluster := startLedCluster(t)
	cluster.members[3].isolated = true
	cluster.propose(1, "a", "b")
	cluster.startOutOfOrder(1)
	cluster.propose(1, "c", "d[body]")
	cluster.tickReplica(1, 2*HeartbeatTicks)
	cluster.checkApplied(3)
	return cluster
}

// startOutOfOrder reconnects replica 3, whose missing entries have left the memory of leaderID.
func (c *testCluster) startOutOfOrder(leaderID uint64) {
	leader := c.members[leaderID]
	c.members[3].isolated, leader.cacheStart = false, uint64(len(leader.walBytes))
	c.tickReplica(leaderID, 2*probeTicks)
	leader.replica.StartOutOfOrder(leader.replica.GetFollower(3), leader.cacheStart)
}

// finishReads runs the disk reads of leaderID until it has none, and returns their number.
func (c *testCluster) finishReads(leaderID uint64) (readCount int) {
	leader := c.members[leaderID]
	for ; readCount < len(leader.pendingReads); readCount++ {
		leader.pendingReads[readCount]()
		c.tickReplica(leaderID, 2*HeartbeatTicks)
	}
	leader.pendingReads = nil
	return readCount
}

func (m *testMember) countPayloadCopies(payload string) (count int) {
	for _, location := range m.records {
		if record := string(m.readRange(location)); len(record) >= len(payload) && record[len(record)-len(payload):] == payload {
			count++
		}
	}
	return count
}

func TestBufferedEntriesAreWrittenOnceAndNeverReadByTheLeader(t *testing.T) {
	cluster := startBufferingCluster(t)
	leader, follower := cluster.members[1], cluster.members[3]
	leader.cacheStart = uint64(len(leader.walBytes))
	progress := leader.replica.GetFollower(3)
	if actual, expected := leader.replica.CountMissingBytes(progress), len("ab"); actual != expected || progress.GetDurableIndex() != follower.replica.GetLastIndex() {
		t.Fatalf("missing bytes = %d, expected %d; durable index = %d, expected the log's end", actual, expected, progress.GetDurableIndex())
	}
	if actual := cluster.finishReads(1); actual != 1 {
		t.Fatalf("read count = %d, expected 1", actual)
	}
	cluster.propose(1, "e")
	cluster.tickReplica(1, HeartbeatTicks)
	cluster.checkApplied(3, "a", "b", "c", "d[body]", "e")
	if actual := follower.countPayloadCopies("d[body]"); actual != 1 {
		t.Fatalf("copies of the payload in the WAL = %d, expected 1", actual)
	}
	if !leader.replica.IsCurrent(3) || progress.IsReceivingOutOfOrder() || follower.replica.GetBufferPosition() != math.MaxUint64 {
		t.Fatalf("follower = %+v, buffer position = %d, expected a live follower without a buffer", progress, follower.replica.GetBufferPosition())
	}
}

func TestRestartReplaysDrainedEntriesAndDiscardsBufferedOnes(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		cluster := startBufferingCluster(t)
		var expected []string
		if isDrained {
			cluster.finishReads(1)
			expected = []string{"a", "b", "c", "d[body]"}
		}
		cluster.members[3].restart(3, testVoters)
		cluster.checkApplied(3, expected...)
		cluster.tickReplica(1, 2*probeTicks)
		cluster.finishReads(1)
		cluster.tickReplica(1, 2*probeTicks)
		cluster.checkApplied(3, "a", "b", "c", "d[body]")
	}
}

func TestDrainedEntriesAreAcknowledgedOnlyAfterTheSync(t *testing.T) {
	cluster := startBufferingCluster(t)
	progress := cluster.members[1].replica.GetFollower(3)
	expected := progress.GetDurableIndex()
	cluster.members[3].stalled = true
	cluster.finishReads(1)
	cluster.checkApplied(3, "a", "b", "c", "d[body]")
	if actual := progress.GetDurableIndex(); actual != expected {
		t.Fatalf("durable index = %d, expected %d", actual, expected)
	}
}

func TestReplayRefusesDamagedSummaries(t *testing.T) {
	cluster := startBufferingCluster(t)
	cluster.finishReads(1)
	m := cluster.members[3]
	drainedIndex := slices.IndexFunc(m.records, func(location wal.Location) bool { return m.walBytes[location.Position] == recordDrained })
	m.walBytes[m.records[drainedIndex-1].End()-2]++
	replayed := New(Options{GroupID: 1, Host: m}, 3, testVoters)
	var err error
	for _, location := range m.records[:drainedIndex+1] {
		err = replayed.Replay(m.readRange(location), location)
	}
	if !errors.Is(err, vfs.ErrCorrupt) {
		t.Fatalf("error = %v, expected ErrCorrupt", err)
	}
}

func TestNewLeaderSendsOnlyTheGapsOfABuffer(t *testing.T) {
	cluster := startBufferingCluster(t)
	cluster.members[3].isolated = true
	cluster.members[1].replica.TransferLeader(2)
	cluster.deliverAll()
	cluster.propose(2, "e")
	cluster.startOutOfOrder(2)
	cluster.propose(2, "f")
	cluster.members[2].cacheStart = uint64(len(cluster.members[2].walBytes))
	cluster.tickReplica(2, 2*HeartbeatTicks)
	cluster.finishReads(2)
	cluster.checkApplied(3, "a", "b", "c", "d[body]", "e", "f")
	if actual := cluster.members[3].countPayloadCopies("f"); actual != 1 {
		t.Fatalf("copies of the payload in the WAL = %d, expected 1", actual)
	}
}

func TestLostOutOfOrderEntriesLeaveTheWindowAndAreReplayed(t *testing.T) {
	cluster := startBufferingCluster(t)
	leader := cluster.members[1].replica
	cluster.members[3].isolated = true
	cluster.propose(1, "lost")
	cluster.members[3].isolated = false
	cluster.tickReplica(1, 3*HeartbeatTicks)
	if actual := leader.CountOutOfOrderBytes(leader.GetFollower(3)); actual != 0 {
		t.Fatalf("bytes in flight = %d, expected 0", actual)
	}
	cluster.propose(1, "e")
	cluster.finishReads(1)
	cluster.tickReplica(1, 2*probeTicks)
	cluster.checkApplied(3, "a", "b", "c", "d[body]", "lost", "e")
}

func TestSnapshotOfAnEarlierLeaderReplacesThatOfItsSuccessor(t *testing.T) {
	cluster := startLedCluster(t)
	cluster.members[3].isolated = true
	cluster.propose(1, "a")
	earlier, successor := cluster.members[1].replica.CaptureSnapshot([]byte("state")), cluster.members[2].replica
	cluster.tickReplica(1, HeartbeatTicks)
	successor.Compact(math.MaxUint64)
	cluster.members[1].replica.TransferLeader(2)
	cluster.deliverAll()
	cluster.propose(2, "b")
	cluster.members[3].isolated = false
	cluster.tickReplica(2, 2*probeTicks)
	if !successor.GetFollower(3).NeedsSnapshot() {
		t.Fatalf("follower = %+v, expected it to need a snapshot", successor.GetFollower(3))
	}
	cluster.members[3].replica.StepSnapshot(2, successor.GetTerm(), earlier)
	cluster.tickReplica(2, HeartbeatTicks)
	cluster.checkApplied(3, "state", "b")
}

// The follower's uncommitted entries reach into the indexes that it buffers.
func TestBufferedEntriesDoNotContinueAnUncommittedTail(t *testing.T) {
	cluster := startCluster(t)
	cluster.members[3].replica.Campaign()
	cluster.deliverAll()
	cluster.members[3].isolated = true
	cluster.propose(3, "lost", "lost too")
	cluster.members[2].replica.ForgetLeader()
	cluster.members[1].replica.Campaign()
	cluster.deliverAll()
	cluster.propose(1, "a", "b")
	cluster.startOutOfOrder(1)
	cluster.propose(1, "c")
	follower := cluster.members[3].replica
	follower.reorder.blocks[0].previous.Index-- // As if the tail were one entry longer.
	follower.reorder.blocks[0].last.Index--
	cluster.deliverAll()
	cluster.checkApplied(3)
	cluster.finishReads(1)
	cluster.tickReplica(1, 2*probeTicks)
	cluster.checkApplied(3, "a", "b", "c")
}

func FuzzDecodeSummaries(f *testing.F) {
	f.Add(appendSummary(nil, Entry{Term: 2, Data: []byte("a[body]b[]")}, wal.Location{Position: 9, Length: 11}, (&testMember{}).FindBody))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		summaries, _ := decodeSummaries(encoded)
		for _, summary := range summaries {
			if summary.payloadBytes <= 1<<20 && len(summary.expandEntry().Data) != summary.payloadBytes {
				t.Fatalf("summary %+v expands to another size", summary)
			}
		}
	})
}

// restoreBuffer restarts replica 3 with the buffer of a checkpoint.
func (c *testCluster) restoreBuffer() {
	m := c.members[3]
	m.replica.writeOpenBlock()
	m.durablePosition = uint64(len(m.walBytes))
	reader := codec.NewReader(m.replica.EncodeBuffer(nil))
	m.restart(3, testVoters)
	if m.replica.DecodeBuffer(&reader); reader.Err() != nil {
		c.t.Fatal(reader.Err())
	}
}

func TestLeaderDoesNotResendTheBufferOfACheckpoint(t *testing.T) {
	cluster := startBufferingCluster(t)
	cluster.restoreBuffer()
	cluster.tickReplica(1, 2*probeTicks)
	cluster.finishReads(1)
	cluster.tickReplica(1, 2*probeTicks)
	cluster.checkApplied(3, "a", "b", "c", "d[body]")
	if actual := cluster.members[3].countPayloadCopies("d[body]"); actual != 1 {
		t.Fatalf("copies of the payload in the WAL = %d, expected 1", actual)
	}
}

// A confirmed disk can lack committed entries, and so can the leader that it elects.
func TestSkippedTermsDiscardTheBuffer(t *testing.T) {
	cluster := startBufferingCluster(t)
	cluster.restoreBuffer()
	follower := cluster.members[3].replica
	if follower.SkipTerms(); follower.CanDrainBuffer() || follower.CountBufferedBytes() != 0 {
		t.Fatalf("buffered bytes = %d, expected 0", follower.CountBufferedBytes())
	}
}

func FuzzDecodeBuffer(f *testing.F) {
	f.Add([]byte{1, 2, 1, 3, 100, 200, 30, 20, 50})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		first, second, reader := &Replica{}, &Replica{}, codec.NewReader(encoded)
		first.DecodeBuffer(&reader)
		expected := first.EncodeBuffer(nil)
		reader = codec.NewReader(expected)
		if second.DecodeBuffer(&reader); reader.Err() != nil || !slices.Equal(second.EncodeBuffer(nil), expected) {
			t.Fatalf("blocks = %+v with error %v, expected %+v", second.reorder.blocks, reader.Err(), first.reorder.blocks)
		}
	})
}

// The member that skips can have missed the last elections, so the jump from the buffer's term can be below skippedTermCount.
func TestTermsSkippedFromAnEarlierTermDiscardTheBuffer(t *testing.T) {
	follower := startBufferingCluster(t).members[3].replica
	follower.AbstainThrough(follower.GetTerm() - 1 + skippedTermCount)
	if follower.CanDrainBuffer() || follower.CountBufferedBytes() != 0 {
		t.Fatalf("buffered bytes = %d, expected 0", follower.CountBufferedBytes())
	}
}
