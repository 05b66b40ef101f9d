package sim

import (
	"fmt"
	"reflect"
	"testing"
	"time"
)

func TestFixedSeedsPass(t *testing.T) {
	t.Parallel()
	seedCount := uint64(60)
	if testing.Short() {
		seedCount = 2
	}
	for seed := uint64(1); seed <= seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := Run(seed, nil); err != nil {
				t.Fatalf("%v\nreproduce with: go run ./internal/tools/sim/simulate -trace -first-seed %d", err, seed)
			}
		})
	}
}

func TestSeedReproducesItsRun(t *testing.T) {
	t.Parallel()
	var previous Result
	lastSeed := uint64(105)
	if testing.Short() {
		lastSeed = 101
	}
	for seed := uint64(101); seed <= lastSeed; seed++ {
		expected, _ := Run(seed, nil)
		if actual, _ := Run(seed, nil); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("second run of seed %d = %+v, expected %+v", seed, actual, expected)
		}
		if expected.Fingerprint == previous.Fingerprint {
			t.Fatalf("seeds %d and %d have the same fingerprint", seed-1, seed)
		}
		previous = expected
	}
}

func TestSmallClustersGrowToThreeReplicas(t *testing.T) {
	t.Parallel()
	for nodeCount := 1; nodeCount <= 2; nodeCount++ {
		random := newRandom(uint64(nodeCount))
		sizes := drawSettings(random)
		sizes.nodeCount = nodeCount
		s := newSimulation(random, sizes, nil)
		if err := s.runScenario(func() {
			s.createTenant(s.drawTenantRequest())
			s.startWorkload()
			for _, zone := range zones[nodeCount:] {
				s.advance(time.Second)
				s.crashAllNodes()
				s.advance(2 * time.Second)
				if first, added := s.machines[0], s.addNode(zone); len(s.machines) == 2 {
					(&script{simulation: s}).waitFor("the first node", func() bool { return s.confirmDisk(first) && first.isReadyInAllGroups() })
					first.seeds = []string{added.getAddress()}
					first.process.crash(false)
				}
			}
			s.finishRun()
		}); err != nil {
			t.Fatalf("with %d founding nodes: %v", nodeCount, err)
		}
		for _, group := range s.metadata.GetGroups() {
			if actual, expected := len(group.MemberReplicas), len(zones); actual != expected {
				t.Fatalf("replica count of group %d = %d, expected %d", group.Id, actual, expected)
			}
		}
	}
}
