package metadata

import (
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func TestSuspensionCoversATokenFromAClockThatIsAhead(t *testing.T) {
	recoveryTime := time.Unix(1_800_000_000, 0)
	now := recoveryTime.Add(10 * time.Minute)
	for _, c := range []struct {
		issuedBefore int64
		tokenID      string
		issueTime    time.Time
		expected     bool
	}{
		{recoveryTime.Unix(), "earlier", recoveryTime.Add(-time.Second), true},
		{recoveryTime.Unix(), "later", recoveryTime, false},
		{recoveryTime.Unix(), "slightly ahead", now.Add(5 * time.Second), false},
		{recoveryTime.Unix(), "ahead", now.Add(time.Hour), true},
		{recoveryTime.Unix(), "exempt", now.Add(time.Hour), false},
		{0, "ahead beside a suspension of retention", now.Add(time.Hour), false},
	} {
		state := NewState()
		state.Restore(&metadatapb.Cluster{TokenSuspension: &metadatapb.TokenSuspension{IssuedBefore: c.issuedBefore, ExemptTokenId: "exempt"}})
		if actual := state.IsTokenSuspended(c.tokenID, c.issueTime, func() time.Time { return now }); actual != c.expected {
			t.Errorf("IsTokenSuspended(%q) = %t, expected %t", c.tokenID, actual, c.expected)
		}
	}
}
