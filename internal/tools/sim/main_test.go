package sim

import (
	"os"
	"testing"

	"github.com/hollowmere/fairlog/internal/platform/gctuner"
)

// TestMain spaces the collections. Most simulations keep little and allocate much, so the default pacing would collect all the time.
func TestMain(m *testing.M) {
	gctuner.Start(512<<20, 1<<30)
	os.Exit(m.Run())
}
