package leader_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
)

// ageModel knows the age of each commit of a Fixture.
type ageModel struct {
	*leadertest.Fixture
	// downtime is the time without any running replica. The wall clocks count it, so it disables their bound on a correction.
	downtime time.Duration
	commits  []modelCommit
}

type modelCommit struct {
	logID       uint64
	commitTime  int64
	committedAt time.Duration
}

func (m *ageModel) getUptime() time.Duration { return m.Loop.Now() - m.downtime }

func (m *ageModel) commitAppend() {
	submitAppend(m.Fixture, "a", fmt.Sprint(len(m.commits)))
	m.Commit()
	logID := m.Metadata.GetTenantByName("a").LogId
	m.commits = append(m.commits, modelCommit{logID, m.State.Logs[logID].LastTime, m.getUptime()})
}

// importCommit activates a log with one commit, whose age another group has measured.
func (m *ageModel) importCommit(age time.Duration) {
	record := m.Metadata.GetTenantByName("b")
	record.TargetLogId = uint64(1000 + len(m.commits))
	source := &groupstate.Log{FirstTime: 1, LastTime: 1}
	source.AssumeCommitTimes(1)
	m.Leadership.OpenImport(record).Activate(groupstate.Move, source.Detach(1+int64(age)), func(bool) {})
	m.commitPending()
	m.commits = append(m.commits, modelCommit{record.TargetLogId, 1, m.getUptime() - age})
}

func (m *ageModel) commitPending() {
	m.Loop.Post(func() {})
	m.Commit()
}

// restartLeader starts a term whose clock omits the time since the last reading.
func (m *ageModel) restartLeader(downtime time.Duration) {
	m.Leadership.End(0)
	m.Loop.Advance(downtime)
	m.downtime += downtime
	m.Leadership = m.Set.StartLeadership(leadertest.GroupID, m.Fixture, m.Fixture, m.State)
}

func (m *ageModel) observeClock() groupstate.ClockObservation {
	return groupstate.ClockObservation{Elapsed: m.State.Elapsed, ObservedAt: m.getUptime()}
}

func (m *ageModel) reportObservation(observation groupstate.ClockObservation) {
	m.Leadership.CorrectAges(observation.Elapsed, observation.ExtrapolateElapsed(m.getUptime()), func(*fairlogv1.Failure) {})
	m.commitPending()
}

// measureAgeError is positive if the leader overstates the age of commit.
func (m *ageModel) measureAgeError(commit modelCommit) time.Duration {
	age := m.Leadership.GetElapsed() - m.State.Logs[commit.logID].Timeline.FindElapsed(commit.commitTime)
	return (time.Duration(age) - (m.getUptime() - commit.committedAt)).Round(time.Microsecond)
}

func TestRepeatedAndOutdatedClockReportsOverstateNoAge(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawDuration := func() time.Duration { return time.Duration(random.Int64N(1<<random.IntN(10))) * time.Second }
		m := &ageModel{Fixture: leadertest.New(t, "a", "b")}
		m.commitAppend()
		observations := []groupstate.ClockObservation{m.observeClock()}
		for step := range 100 {
			m.Loop.Advance(drawDuration())
			switch choice := random.IntN(20); {
			case choice == 0:
				m.importCommit(drawDuration())
			case choice < 5:
				if choice == 1 { // The new leader starts from a checkpoint.
					m.State, _ = groupstate.Decode(m.State.Encode())
				}
				m.restartLeader(24 * time.Hour)
				m.commitAppend()
			case choice < 11:
				m.commitAppend()
			case choice < 16:
				observations = append(observations[max(len(observations)-3, 0):], m.observeClock())
			default:
				m.reportObservation(observations[random.IntN(len(observations))])
			}
			for _, commit := range m.commits {
				if actual := m.measureAgeError(commit); actual > 0 {
					t.Fatalf("seed %d, step %d: age error of %+v = %v, expected at most 0", seed, step, commit, actual)
				}
			}
		}
	}
}

func TestClockReportCorrectsOnlyEarlierAgesAndOnlyUpToTheirDates(t *testing.T) {
	for _, monotonicClockError := range []time.Duration{0, time.Hour} {
		m := &ageModel{Fixture: leadertest.New(t, "a")}
		m.commitAppend()
		observation := m.observeClock()
		observation.ObservedAt -= monotonicClockError
		m.Loop.Advance(90 * time.Second)
		m.restartLeader(0)
		m.commitAppend()
		m.Loop.Advance(5 * time.Second)
		m.reportObservation(observation)
		for index, commit := range m.commits {
			if actual := m.measureAgeError(commit); actual != 0 {
				t.Errorf("age error of commit %d with monotonicClockError %v = %v, expected 0", index, monotonicClockError, actual)
			}
		}
	}
}

func TestClockReportOfALaggingReplicaCorrectsTheCommitsThatItHasApplied(t *testing.T) {
	m := &ageModel{Fixture: leadertest.New(t, "a")}
	var observation groupstate.ClockObservation
	for range 3 {
		observation = m.observeClock()
		m.Loop.Advance(time.Millisecond)
		m.commitAppend()
	}
	m.Loop.Advance(90 * time.Second)
	m.restartLeader(0)
	m.reportObservation(observation)
	if actual := m.measureAgeError(m.commits[0]); actual != 0 {
		t.Errorf("age error = %v, expected 0", actual)
	}
}
