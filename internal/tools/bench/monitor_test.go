package bench

import (
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

func TestOverlappingSamplesDoNotCountWrittenBytesTwice(t *testing.T) {
	var usage nodeUsage
	sendTime := time.Now().Add(-time.Second)
	usage.addSample(&fairlogv1.ProcessReport{CpuSeconds: 1, DiskWriteBytes: 1000}, sendTime)
	usage.addSample(&fairlogv1.ProcessReport{CpuSeconds: 2, DiskWriteBytes: 1500}, sendTime)
	usage.addSample(&fairlogv1.ProcessReport{CpuSeconds: 2, DiskWriteBytes: 1400}, sendTime)
	if actual := usage.figures.DiskWriteBytes; actual != 500 {
		t.Fatalf("DiskWriteBytes = %d, expected 500", actual)
	}
}
