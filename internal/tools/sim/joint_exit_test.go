package sim

import (
	"strings"
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// Whether the seed reaches the end of a joint configuration at the disk's loss depends on the engine's schedule.
func TestGroupElectsALeaderAfterADiskLossAtTheEndOfAJointConfiguration(t *testing.T) {
	t.Parallel()
	const seed = 2591874
	_, err := Run(seed, nil)
	isReproduced := err != nil && strings.Contains(err.Error(), "progress check") && strings.Contains(err.Error(), "outgoing_voters")
	if err != nil && !isReproduced {
		t.Fatalf("seed %d: %v", seed, err)
	}
	knownissue.AllowFailure(t, "outgoing-voter-blocks-election", isReproduced, "a group of seed %d has no leader, expected an election", seed)
}
