package admission_test

import (
	"time"

	"github.com/hollowmere/fairlog/internal/engine/admission"
)

// fixture is one scheduler with one group, whose three replicas the test advances.
type fixture struct {
	now       time.Duration
	scheduler *admission.Scheduler
	*manualGroup
}

type manualGroup struct {
	credits   *admission.Group
	members   []admission.Member
	isBlocked bool
	lastIndex uint64
}

func (g *manualGroup) IsBlocked() bool { return g.isBlocked }

func (g *manualGroup) AppendMembers(members []admission.Member) []admission.Member {
	return append(members, g.members...)
}

func newFixture() *fixture {
	f := &fixture{now: time.Second, scheduler: admission.NewScheduler(admission.Fair, latencyTarget)}
	f.manualGroup = f.addGroup()
	return f
}

func (f *fixture) addGroup() *manualGroup {
	g := &manualGroup{}
	for range nodeCount {
		g.members = append(g.members, admission.Member{Window: admission.NewWindow(), IsVoter: true})
	}
	g.credits = f.scheduler.AddGroup(g, 0)
	return g
}

func (f *fixture) enqueuePoints(t *admission.Tenant, g *manualGroup, appendCount, cost int) {
	for range appendCount {
		t.EnqueuePoint(&admission.Item{Cost: cost, ArrivedAt: f.now, Owner: g})
	}
}

// runRound proposes each item that the scheduler releases, and returns them. An item's Owner is its group.
func (f *fixture) runRound() (items []*admission.Item) {
	f.scheduler.StartRound(f.now)
	for item := f.scheduler.DequeueItem(); item != nil; item = f.scheduler.DequeueItem() {
		g := item.Owner.(*manualGroup)
		g.credits.RecordAdmission(item)
		f.propose(g)
		items = append(items, item)
	}
	return items
}

func (f *fixture) propose(g *manualGroup) {
	g.lastIndex++
	g.credits.RecordProposal(f.now, g.lastIndex)
}

// commitAfter makes the first group's entries durable on its current replicas after delay.
func (f *fixture) commitAfter(delay time.Duration) {
	f.now += delay
	for index := range f.members {
		if member := &f.members[index]; member.State == admission.Current {
			f.credits.RecordProgress(f.now, member.Window, member.DurableIndex, f.lastIndex)
			member.DurableIndex = f.lastIndex
		}
	}
	f.credits.RecordCommit(f.now, f.lastIndex)
}

// runRounds commits a round every millisecond, and returns the admitted cost.
func (f *fixture) runRounds(duration time.Duration) (admittedBytes int) {
	for end := f.now + duration; f.now < end; f.commitAfter(time.Millisecond) {
		for _, item := range f.runRound() {
			admittedBytes += item.Cost
		}
	}
	return admittedBytes
}
