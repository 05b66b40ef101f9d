package clock

import (
	"fmt"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// FillReport adds the node's skew to report, which has its node ID.
func (c *Clock) FillReport(report *fairlogv1.NodeReport) {
	skew, direction := c.GetSkew(), "ahead of"
	if report.ClockSkewSeconds = skew.Seconds(); skew.Abs() <= 2*Tolerance {
		return
	}
	if skew < 0 {
		direction = "behind"
	}
	report.Problems = append(report.Problems, &fairlogv1.Problem{
		Kind: "clock_skew", Severity: "warning",
		Message: fmt.Sprintf("The clock of node %d is %v %s the cluster's time.", report.NodeId, skew.Abs().Round(time.Second), direction),
	})
}
