package rollback

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/engine/replica"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const ownBootID = 20

// fixture is node 1 after a reboot, with one replica whose applied voters are 1, 2 and 3. A replica's ID is
// that of its node. The fixture is the Host and the Witnesses of its Clearance.
type fixture struct {
	replica.Host
	t       *testing.T
	set     *Clearance
	replica *replica.Replica
	cluster *metadatapb.Cluster
	now     time.Duration

	observations        map[uint32]PeerObservation
	peerMetadataVersion uint64
	durableWaiters      []func()
	finishSync          func(*fairlogv1.Failure) // Of the last SyncMetadata.
	proposals           []*metadatapb.Command
	sentAnswerCount     int
	lastQuestionNumber  uint64
	// peerStates has the state with which each replica answers the questions of expectStarted.
	peerStates map[uint64]*peerpb.ReplicaState
}

func newFixture(t *testing.T, members ...uint64) *fixture {
	f := &fixture{t: t, peerStates: map[uint64]*peerpb.ReplicaState{}, observations: map[uint32]PeerObservation{}, cluster: &metadatapb.Cluster{
		Version: 1, FormatVersion: metadata.MaxFormatVersion, FoundingGroupCount: 1,
		Groups: []*metadatapb.Group{{DesiredReplicas: members[:3], MemberReplicas: members}},
	}}
	for nodeID := range uint32(5) {
		f.cluster.Nodes = append(f.cluster.Nodes, &metadatapb.Node{Id: nodeID + 1, DiskId: 1})
	}
	boots := []storage.Boot{{ID: 10, Number: 1}, {ID: ownBootID, Number: 2}}
	f.set = NewClearance(ClearanceConfig{
		NodeID: 1, Host: f, Witnesses: f, Mark: ResumeContinuityMark(make([]uint64, MarkFileWordCount), 1, 1, boots),
		Metadata: metadata.NewState(), Logger: slog.New(slog.DiscardHandler),
	})
	f.set.Metadata.Restore(f.cluster)
	f.replica = replica.New(replica.Options{Host: f, Random: rand.New(rand.NewPCG(1, 1))}, 1, []uint64{1, 2, 3})
	f.set.AddReplica(0, f.replica)
	return f
}

func (f *fixture) SendEnvelope(_ uint32, envelope *peerpb.Envelope) {
	f.sentAnswerCount += len(envelope.ClearanceAnswer.GetReplicas())
	f.lastQuestionNumber = max(f.lastQuestionNumber, envelope.ClearanceQuestion.GetNumber())
}

func (f *fixture) AppendRecord(_, _ []byte, _ *bufferpool.Buffer) wal.Location { return wal.Location{} }
func (f *fixture) GetPeerMetadataVersion(uint32) uint64                        { return f.peerMetadataVersion }
func (f *fixture) IsMetadataCurrent() bool                                     { return true }
func (f *fixture) SyncMetadata(done func(*fairlogv1.Failure))                  { f.finishSync = done }
func (f *fixture) WaitUntilDurable(done func())                                { f.durableWaiters = append(f.durableWaiters, done) }
func (f *fixture) DismissEarlierBoots()                                        {}
func (f *fixture) MayBeRecreated(uint32) bool                                  { return false }
func (f *fixture) HandleStart(uint32)                                          {}
func (f *fixture) GetOwnMark() WitnessMark                                     { return WitnessMark{BootID: ownBootID} }
func (f *fixture) GetObservation(nodeID uint32) PeerObservation {
	return f.observations[nodeID]
}
func (f *fixture) ProposeMetadata(command *metadatapb.Command, done func(*fairlogv1.Failure)) {
	f.proposals = append(f.proposals, command)
	done(nil)
}
func (f *fixture) IsAdmitted(_ uint32, bootID uint64) bool { return bootID == 1 }

// receiveAnswers answers the last question, and all later ones.
func (f *fixture) receiveAnswers(states ...*peerpb.ReplicaState) {
	for _, state := range states {
		f.peerStates[state.ReplicaId] = state
		f.receiveAnswerTo(f.lastQuestionNumber, state)
	}
}

func (f *fixture) receiveAnswerTo(questionNumber uint64, state *peerpb.ReplicaState) {
	observation := f.observations[uint32(state.ReplicaId)]
	observation.DiskID = 1
	f.observations[uint32(state.ReplicaId)] = observation
	f.set.HandleAnswer(f.now, &peerpb.ClearanceAnswer{BootId: ownBootID, QuestionNumber: questionNumber, Replicas: []*peerpb.ReplicaState{state}})
}

// runRound sends the next questions, which the replicas in peerStates answer.
func (f *fixture) runRound() {
	f.now += time.Hour
	f.set.Tick(f.now)
	f.receiveAnswers(slices.Collect(maps.Values(f.peerStates))...)
}

// expectStarted lets every timeout pass first.
func (f *fixture) expectStarted(expected bool) {
	f.t.Helper()
	f.set.Metadata.Restore(f.cluster)
	for range 2 {
		f.runRound()
	}
	if actual := f.replica.IsStarted(); actual != expected {
		f.t.Fatalf("IsStarted = %t, expected %t; problems: %v", actual, expected, f.set.ListProblems())
	}
}

func makeState(replicaID, appliedIndex uint64, voters ...uint64) *peerpb.ReplicaState {
	return &peerpb.ReplicaState{ReplicaId: replicaID, Term: 5, LastTerm: 4, LastIndex: appliedIndex, AppliedIndex: appliedIndex, Voters: voters}
}

func TestNewestConfigurationDecidesWhoMustAnswer(t *testing.T) {
	f := newFixture(t, 1, 2, 3, 4, 5)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3), makeState(3, 20, 1, 2, 3, 4))
	f.expectStarted(false)
	if problems := f.set.ListProblems(); len(problems) != 1 || !strings.Contains(problems[0].Message, "an answer from node 4.") {
		t.Fatalf("problems = %v, expected one that names node 4", problems)
	}
	f.receiveAnswers(makeState(4, 30, 1, 3, 4))
	if f.expectStarted(true); f.replica.GetTerm() != 5 || f.replica.GetFloor() != (replica.Position{Term: 4, Index: 30}) {
		t.Fatalf("term = %d and floor = %v, expected the highest of the answers", f.replica.GetTerm(), f.replica.GetFloor())
	}
}

func TestMembersAnswerForVotersThatHaveBeenDeleted(t *testing.T) {
	f := newFixture(t, 1, 4, 5)
	f.expectStarted(false)
	f.receiveAnswers(makeState(4, 30, 1, 4, 5), makeState(5, 30, 1, 4, 5))
	f.expectStarted(true)
}

func (f *fixture) expectProblem(text string) {
	f.t.Helper()
	if problems := f.set.ListProblems(); len(problems) != 1 || !strings.Contains(problems[0].Message, text) {
		f.t.Fatalf("problems = %v, expected one with %q", problems, text)
	}
}

func TestVoterBesideALostDiskWaitsForTheOperator(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	f.observations[3] = PeerObservation{DiskID: 2}
	f.expectStarted(false)
	f.expectProblem("an answer from node 3.")
	f.cluster.Nodes[2] = &metadatapb.Node{Id: 3, DiskId: 2, FirstReplicaId: 1 << 16}
	f.expectStarted(false)
	f.expectProblem("the disk of node 3 is lost")
	f.set.ConfirmDisk(f.now, false)
	f.expectStarted(true)
}

func TestLearnerBesideALostDiskIsClearedByAnswers(t *testing.T) {
	for _, diskState := range []DiskState{Unknown, RolledBack} {
		f := newFixture(t, 1, 2, 4, 3)
		f.set.Mark.SetDiskState(0, 1, diskState)
		f.cluster.Nodes[2] = &metadatapb.Node{Id: 3, Lifecycle: metadatapb.Node_REMOVED}
		f.receiveAnswers(makeState(2, 10, 2, 3, 4), makeState(4, 10, 2, 3, 4))
		f.expectStarted(true)
	}
}

// Voter 2 has missed that the replica has replaced voter 4, which has been deleted since.
func TestReplacementOfADeletedVoterWaitsBesideALostDisk(t *testing.T) {
	f := newFixture(t, 1, 2, 3, 5)
	f.cluster.Nodes[2] = &metadatapb.Node{Id: 3, Lifecycle: metadatapb.Node_REMOVED}
	f.receiveAnswers(makeState(2, 10, 2, 3, 4), makeState(5, 0))
	f.expectStarted(false)
	f.expectProblem("the disk of node 3 is lost")
}

func TestReplacementOfALostVoterMustAnswer(t *testing.T) {
	f := newFixture(t, 1, 2, 4, 3)
	f.cluster.Nodes[2] = &metadatapb.Node{Id: 3, Lifecycle: metadatapb.Node_REMOVED}
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	f.expectStarted(false)
	f.receiveAnswers(makeState(4, 30, 1, 2, 4))
	if f.expectStarted(true); f.replica.GetFloor().Index != 30 {
		t.Fatalf("floor = %v, expected index 30", f.replica.GetFloor())
	}
}

func TestUnregisteredReplacementIsExcusedOnceItReportsNoNewerMetadata(t *testing.T) {
	f := newFixture(t, 1, 2, 4, 3)
	f.cluster.Nodes[2] = &metadatapb.Node{Id: 3, Lifecycle: metadatapb.Node_REMOVED}
	f.cluster.Nodes[3] = &metadatapb.Node{Id: 4}
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	f.expectStarted(false)
	f.observations[4], f.peerMetadataVersion = PeerObservation{DiskID: 7}, 2
	f.expectStarted(false) // The newer metadata can hold its registration.
	f.expectProblem("an answer from node 4.")
	f.peerMetadataVersion = 1
	f.expectStarted(false)
	f.expectProblem("the disk of node 3 is lost")
}

func TestAnswerToAnEarlierBootIsIgnored(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	f.set.HandleAnswer(0, &peerpb.ClearanceAnswer{BootId: 10, Replicas: []*peerpb.ReplicaState{makeState(3, 10, 1, 2, 3)}})
	f.expectStarted(false)
}

func TestAnswerCountsOnlyIfItsQuestionFollowedTheFirstAnswerOfEveryOtherVoter(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveAnswerTo(0, makeState(2, 10, 1, 2, 3))
	f.expectStarted(false)
	delayedNumber := f.lastQuestionNumber
	f.receiveAnswers(makeState(3, 10, 1, 2, 3))
	f.expectStarted(false)
	f.receiveAnswerTo(delayedNumber, makeState(2, 10, 1, 2, 3))
	f.expectStarted(false)
	f.receiveAnswerTo(f.lastQuestionNumber, makeState(2, 11, 1, 2, 3))
	f.receiveAnswerTo(delayedNumber, makeState(2, 10, 1, 2, 3))
	if f.expectStarted(true); f.replica.GetFloor().Index != 11 {
		t.Fatalf("floor = %v, expected index 11", f.replica.GetFloor())
	}
}

func TestFloorDoesNotFallToTheFirstAnswerOfANewVoter(t *testing.T) {
	f := newFixture(t, 1, 2, 3, 4)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3), makeState(3, 12, 1, 2, 3))
	f.expectStarted(true)
	f.receiveAnswerTo(f.lastQuestionNumber, makeState(2, 11, 1, 2, 3, 4))
	f.receiveAnswerTo(f.lastQuestionNumber, makeState(3, 10, 1, 2, 3))
	if f.receiveAnswerTo(f.lastQuestionNumber, makeState(4, 10, 1, 2, 3)); f.replica.GetFloor().Index != 12 {
		t.Fatalf("floor = %v, expected index 12", f.replica.GetFloor())
	}
}

func TestFloorFallsWhenItsOnlyLogIsTruncated(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3), makeState(3, 11, 1, 2, 3))
	f.expectStarted(true)
	f.receiveAnswers(makeState(3, 10, 1, 2, 3))
	if f.expectStarted(true); f.replica.GetFloor().Index != 10 || f.set.AreAllCleared() {
		t.Fatalf("floor = %v, expected index 10 and a replica that is still catching up", f.replica.GetFloor())
	}
}

func TestFloorStaysWhenItsOnlyLogIsLost(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3), makeState(3, 11, 1, 2, 3))
	f.expectStarted(true)
	f.cluster.Nodes[2] = &metadatapb.Node{Id: 3, Lifecycle: metadatapb.Node_REMOVED}
	if f.expectStarted(true); f.replica.GetFloor().Index != 11 {
		t.Fatalf("floor = %v, expected index 11", f.replica.GetFloor())
	}
	f.expectProblem("the disk of node 3 is lost")
	if f.set.ConfirmDisk(f.now, false); f.replica.IsBelowFloor() {
		t.Fatalf("floor after the confirmation = %v, expected none", f.replica.GetFloor())
	}
}

func TestOnlyAnAdmittedBootIsAnsweredAndOnlyWithDurableState(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.set.HandleQuestion(2, &peerpb.ClearanceQuestion{BootId: 2, GroupIds: []uint32{0}})
	f.set.HandleQuestion(3, &peerpb.ClearanceQuestion{BootId: 1, GroupIds: []uint32{0}})
	if f.sentAnswerCount != 0 || len(f.durableWaiters) != 1 {
		t.Fatalf("%d answers were sent and %d wait for the disk, expected 0 and 1", f.sentAnswerCount, len(f.durableWaiters))
	}
	if f.durableWaiters[0](); f.sentAnswerCount != 1 {
		t.Fatalf("answer count = %d, expected 1", f.sentAnswerCount)
	}
}

func TestTwoOldDisksWaitForARecovery(t *testing.T) {
	// If the other old disk is the only witness, its mark can be from a rollback that has healed.
	for witnessID, expected := range map[uint32]bool{2: false, 3: true} {
		f, old := newFixture(t, 1, 2, 3), makeState(3, 10, 1, 2, 3)
		old.IsRolledBack = true
		f.observations[witnessID] = PeerObservation{LostMark: WitnessMark{BootID: 15}}
		f.receiveAnswers(makeState(2, 10, 1, 2, 3), old)
		if _, failure := f.set.ConfirmDisk(0, false); failure.GetReason() != fairlogv1.Reason_FAILED_PRECONDITION {
			t.Fatalf("failure of ConfirmDisk = %v, expected FAILED_PRECONDITION", failure)
		}
		f.expectStarted(expected)
		f.set.ConfirmDisk(f.now, true)
		if f.expectStarted(expected); !f.set.IsRolledBack(0) {
			t.Fatal("IsRolledBack = false, expected true")
		}
	}
}

func TestAcceptedDataLossMakesAnUnprovenDiskCountAsRolledBack(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	f.set.ConfirmDisk(0, true)
	if f.expectStarted(false); !f.set.IsRolledBack(0) {
		t.Fatal("IsRolledBack = false, expected true")
	}
}

func TestConfirmedDiskNeedsAMajorityAndSkipsTheTermsOfALostHistory(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.set.ConfirmDisk(0, false)
	f.expectStarted(false)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	if f.expectStarted(true); f.replica.GetTerm() < 1<<20 {
		t.Fatalf("term = %d, expected at least 2^20", f.replica.GetTerm())
	}
}

func TestAcceptedDataLossPreventsALaterConfirmationOnlyWithARefutation(t *testing.T) {
	for _, isRefuted := range []bool{false, true} {
		f := newFixture(t, 1, 2, 3)
		f.receiveAnswers(makeState(2, 10, 1, 2, 3))
		if f.set.ConfirmDisk(0, true); isRefuted {
			f.observations[2] = PeerObservation{DiskID: 1, LostMark: WitnessMark{BootID: 15}}
		}
		f.expectStarted(false)
		if _, failure := f.set.ConfirmDisk(0, false); (failure != nil) != isRefuted || f.set.IsRolledBack(0) != isRefuted {
			t.Fatalf("with isRefuted=%t, failure = %v and IsRolledBack = %t", isRefuted, failure, f.set.IsRolledBack(0))
		}
		f.expectStarted(!isRefuted)
	}
}

func TestTwoFoundingNodesStartOnlyAGroupWithoutHistory(t *testing.T) {
	for term, expected := range map[uint64]bool{1: true, 2: false} {
		f := newFixture(t, 1, 2, 3)
		f.set.Mark = ResumeContinuityMark(make([]uint64, MarkFileWordCount), 1, 1, []storage.Boot{{ID: ownBootID, Number: 1}})
		f.receiveAnswers(&peerpb.ReplicaState{ReplicaId: 2, Term: term})
		f.expectStarted(expected)
	}
}

func TestProblemNamesTheConfirmationThatReplacesAFounder(t *testing.T) {
	for _, diskState := range []DiskState{Unknown, Current} {
		f := newFixture(t, 1, 2, 3)
		f.set.Mark.SetDiskState(0, 1, diskState)
		f.receiveAnswers(&peerpb.ReplicaState{ReplicaId: 3, Term: 1})
		f.set.ConfirmDisk(0, false)
		f.expectStarted(false)
		if problems := f.set.ListProblems(); len(problems) != 1 || !strings.Contains(problems[0].Message, "--accept-data-loss") {
			t.Fatalf("problems with diskState %d = %v, expected one that names --accept-data-loss", diskState, problems)
		}
		f.set.ConfirmDisk(f.now, true)
		needsRecovery := diskState != Current
		if f.expectStarted(!needsRecovery); f.set.IsRolledBack(0) != needsRecovery {
			t.Fatalf("IsRolledBack with diskState %d = %t, expected %t", diskState, !needsRecovery, needsRecovery)
		}
	}
}

func TestUnusedDirectoriesDoNotFoundAnAddedGroup(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.cluster.FoundingGroupCount = 0
	f.set.Mark = ResumeContinuityMark(make([]uint64, MarkFileWordCount), 1, 1, []storage.Boot{{ID: ownBootID, Number: 1}})
	f.receiveAnswers(&peerpb.ReplicaState{ReplicaId: 2, Term: 1})
	f.expectStarted(false)
}

// A copy of this disk can have run on another machine, with member 2 and without ever meeting member 4.
func TestMemberThatTheDiskDoesNotKnowIsNoWitnessOfItsContinuity(t *testing.T) {
	f := newFixture(t, 1, 2, 4)
	f.replica.AbstainThrough(5)
	f.set.Mark.SetDiskState(0, 1, Current)
	f.observations[4] = PeerObservation{DiskID: 1}
	f.expectStarted(false)
	f.observations[2] = PeerObservation{DiskID: 1}
	f.expectStarted(true)
}

// addGroup gives the node a replica with ID 1<<16 + 1 in group 1, whose other voters are on nodes 2 and 4.
func (f *fixture) addGroup() *replica.Replica {
	voters := []uint64{1<<16 + 1, 2<<16 + 2, 3<<16 + 4}
	f.cluster.Groups = append(f.cluster.Groups, &metadatapb.Group{Id: 1, DesiredReplicas: voters, MemberReplicas: voters})
	added := replica.New(replica.Options{GroupID: 1, Host: f, Random: rand.New(rand.NewPCG(1, 1))}, voters[0], voters)
	f.set.AddReplica(1, added)
	return added
}

// In an earlier boot, the disk can be the original of a copy that ran with node 2. In this boot, it can be that copy.
func TestAddedReplicaStartsBesideAMajorityOnlyAfterTheEarlierReplicas(t *testing.T) {
	for _, isAllocatedInThisBoot := range []bool{false, true} {
		f := newFixture(t, 1, 2, 3)
		f.replica.AbstainThrough(5)
		f.set.Mark.SetDiskState(0, 1, Current)
		if f.set.Mark.CoverNewReplicas(1 << 16); isAllocatedInThisBoot {
			f.set.setFirstNewReplica(1 << 16)
		}
		added := f.addGroup()
		for _, nodeID := range []uint32{4, 3} {
			f.observations[nodeID] = PeerObservation{DiskID: 1}
			f.expectStarted(nodeID == 3)
			if f.runRound(); added.IsStarted() != f.replica.IsStarted() {
				t.Fatalf("with isAllocatedInThisBoot=%t and the mark of node %d, IsStarted = %t", isAllocatedInThisBoot, nodeID, added.IsStarted())
			}
		}
	}
}

func TestPendingVoterMustAnswerButSetsNoFloor(t *testing.T) {
	f, promoting := newFixture(t, 1, 2, 3, 4), makeState(2, 10, 1, 2, 3)
	promoting.LastIndex, promoting.PendingVoters = 11, []uint64{4}
	f.receiveAnswers(promoting, makeState(3, 10, 1, 2, 3))
	f.expectStarted(false)
	learner := promoting.CloneVT()
	learner.ReplicaId, learner.LastIndex = 4, 12
	f.receiveAnswers(learner)
	if f.expectStarted(true); f.replica.GetFloor().Index != 11 {
		t.Fatalf("floor = %v, expected index 11", f.replica.GetFloor())
	}
}

func TestPendingVoterSetsTheFloorOfASoleVoter(t *testing.T) {
	f, promoted := newFixture(t, 1, 2, 3), makeState(2, 10, 1)
	promoted.LastIndex, promoted.PendingVoters = 12, []uint64{2, 3}
	f.receiveAnswers(promoted, makeState(3, 10, 1))
	if f.expectStarted(true); f.replica.GetFloor().Index != 12 {
		t.Fatalf("floor = %v, expected index 12", f.replica.GetFloor())
	}
}

func TestOnlyANewRefutationEndsTheCoverOfNewReplicas(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	for _, step := range []struct {
		diskID, lostBootID uint64
		expected           bool
	}{{1, 15, false}, {7, 15, true}, {7, 16, false}} {
		f.set.setFirstNewReplica(1 << 16)
		f.observations[2] = PeerObservation{DiskID: step.diskID, LostMark: WitnessMark{BootID: step.lostBootID}}
		if err := f.set.HandleObservation(0, 2); err != nil || f.set.CoversNewReplicas() != step.expected {
			t.Fatalf("after %+v: error = %v and CoversNewReplicas = %t", step, err, f.set.CoversNewReplicas())
		}
	}
}

func TestAcceptedDataLossRevokesAnEarlierConfirmation(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.set.ConfirmDisk(0, false)
	f.set.ConfirmDisk(0, true)
	f.receiveAnswers(makeState(2, 10, 1, 2, 3))
	f.expectStarted(false)
}

func TestDataGroupStartsOnlyFromTheMinimumFormatVersion(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.cluster.FormatVersion, f.cluster.Groups = metadata.FormatVersion2, append(f.cluster.Groups, f.cluster.Groups[0].CloneVT())
	f.cluster.Groups[1].Id = 1
	dataReplica := replica.New(replica.Options{Host: f, Random: rand.New(rand.NewPCG(1, 1))}, 1, []uint64{1, 2, 3})
	f.set.AddReplica(1, dataReplica)
	f.set.Mark.SetDiskState(0, 1, Current)
	f.set.Mark.SetDiskState(1, 1, Current)
	f.observations[2], f.observations[3] = PeerObservation{DiskID: 1}, PeerObservation{DiskID: 1}
	if f.expectStarted(true); dataReplica.IsStarted() {
		t.Fatal("the data replica has started at format version 2")
	}
	f.expectProblem("does not vote in group 1: the cluster has format version 2")
	f.cluster.FormatVersion = metadata.MinFormatVersion
	if f.expectStarted(true); !dataReplica.IsStarted() {
		t.Fatal("the data replica has not started at format version 3")
	}
}

// A replica waits until the next tick after a raise of the format version, and for minorityTimeout beside a silent node.
func TestNoRecoveryIsAdvisedOnceAMajorityHasAnswered(t *testing.T) {
	f := newFixture(t, 1, 2, 3)
	f.set.Mark.SetDiskState(0, 1, Current)
	f.expectProblem("fairlog node recover")
	for _, nodeID := range []uint32{2, 3} {
		f.observations[nodeID] = PeerObservation{DiskID: 1}
		if problems := f.set.ListProblems(); len(problems) != 0 {
			t.Fatalf("problems after the mark of node %d = %v, expected none", nodeID, problems)
		}
	}
	f.expectStarted(true)
}
