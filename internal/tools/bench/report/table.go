package report

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// windowsPerLine is the number of 5 s windows on one line of the table.
const windowsPerLine = 12

// describeSetup returns one line that names the workload and its cluster.
func (r *Report) describeSetup() string {
	parts := []string{fmt.Sprintf("workload %q: %gs with %gs of warmup", r.Name, r.DurationSeconds, r.WarmupSeconds)}
	addIf := func(condition bool, part string) {
		if condition {
			parts = append(parts, part)
		}
	}
	addIf(r.Scale != 1, fmt.Sprintf("scale %g", r.Scale))
	addIf(true, fmt.Sprintf("%d nodes, %d groups", r.Setup.NodeCount, r.Setup.GroupCount))
	addIf(r.Setup.IsExternal, "external cluster")
	addIf(r.Setup.Admission != "", "admission "+r.Setup.Admission)
	addIf(r.Setup.TLS, "TLS")
	addIf(r.Setup.Model != "", r.Setup.Model)
	addIf(r.Setup.PointCapacity > 0, "point_capacity "+humanize.Bytes(r.Setup.PointCapacity)+"/s")
	addIf(len(r.Setup.NodeArguments) > 0, strings.Join(r.Setup.NodeArguments, " "))
	if m := r.Measurement; m != nil {
		parts = append(parts, fmt.Sprintf("shard %d of %d (`fairlog bench merge` checks the expect keys)", m.ShardIndex, m.ShardCount))
	}
	return strings.Join(parts, ", ")
}

// WriteTable writes the report as text.
func (r *Report) WriteTable(output io.Writer) error {
	var text bytes.Buffer
	fmt.Fprintf(&text, "%s\n\n", r.describeSetup())
	r.writePopulations(&text)
	r.writePairs(&text)
	r.writePhases(&text)
	r.writeDiskUsage(&text)
	r.writeNodes(&text)
	r.writeRecoveryTimes(&text)
	r.writeStealTime(&text)
	v := r.Verification
	fmt.Fprintf(&text, "generator: send lag p50 %.2f ms and p99 %.2f ms, %.1f cores\nlongest outage: %v\n",
		float64(r.GeneratorLagP50), float64(r.GeneratorLagP99), r.GeneratorCores, r.MaxOutage)
	fmt.Fprintf(&text, "verification (%.1fs): %d appends read back, %d compared during the load, "+
		"%d trimmed (%d keys resolved), %d refused, %d unknown (%d stored)\n\n",
		v.DurationSeconds, v.ReadBackCount, v.ObservedCount, v.TrimmedCount, v.TrimmedKeyCount, v.RefusedCount,
		v.UnknownStoredCount+v.UnknownAbsentCount, v.UnknownStoredCount)
	for _, check := range r.Checks {
		if check.Passed {
			fmt.Fprintf(&text, "ok    %s\n", check.Description)
		}
	}
	for _, failure := range r.Failures {
		fmt.Fprintf(&text, "FAIL  %s\n", failure)
	}
	switch {
	case !r.Passed:
		text.WriteString("FAILED\n")
	case r.Measurement != nil:
		text.WriteString("NOT SCORED: this shard found no wrong answer; `fairlog bench merge` gives the result\n")
	default:
		text.WriteString("PASSED\n")
	}
	_, err := text.WriteTo(output)
	return err
}

// writeColumns aligns rows of tab-separated cells, and ends them with an empty line.
func writeColumns(text *bytes.Buffer, rows []string) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = io.WriteString(table, strings.Join(rows, "\t\n")+"\t\n") // A bytes.Buffer does not fail.
	_ = table.Flush()
	text.WriteString("\n")
}

func (r *Report) writePopulations(text *bytes.Buffer) {
	rows := []string{"population\tp50 ms\tp99 ms\tp99.9 ms\tworst tenant\tworst window\tacknowledged\trefused\tunknown\tunsent\tops/s\tMB/s"}
	var details bytes.Buffer
	for _, name := range r.PopulationNames {
		p := r.Populations[name]
		rows = append(rows, fmt.Sprintf("%s\t%v\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t%d\t%.1f\t%.1f", name, p.P50, p.P99, p.P999,
			p.WorstTenantP99, p.WorstWindowP99, p.Acknowledged, p.Refused, p.Unknown, p.Unsent, p.GoodputPerSecond, p.GoodputMBPerSecond))
		writeReasons(&details, name+" refused", p.RefusalsByReason)
		writeReasons(&details, name+" unknown", p.UnknownsByReason)
		for index := 0; p.InShare && p.Paired == nil && index < len(p.WindowP99); index += windowsPerLine {
			fmt.Fprintf(&details, "%s p99 ms per %v from %3gs:", name, WindowDuration, r.WarmupSeconds+float64(index)*WindowDuration.Seconds())
			for _, p99 := range p.WindowP99[index:min(index+windowsPerLine, len(p.WindowP99))] {
				fmt.Fprintf(&details, " %5v", p99)
			}
			details.WriteString("\n")
		}
	}
	writeColumns(text, rows)
	if details.Len() > 0 {
		text.WriteString(details.String() + "\n")
	}
}

func writeReasons(text *bytes.Buffer, label string, countsByReason map[string]uint64) {
	var parts []string
	for _, reason := range slices.Sorted(maps.Keys(countsByReason)) {
		parts = append(parts, fmt.Sprintf("%s %d", reason, countsByReason[reason]))
	}
	if len(parts) > 0 {
		fmt.Fprintf(text, "%s: %s\n", label, strings.Join(parts, ", "))
	}
}

func (r *Report) writeNodes(text *bytes.Buffer) {
	if len(r.Nodes) == 0 {
		return
	}
	rows := []string{"node\tzone\tCPU s\tpeak RSS\tdisk writes\tuninjected fsync p99 ms\trestarts"}
	var peakRSSBytes uint64
	for _, node := range r.Nodes {
		peakRSSBytes = max(peakRSSBytes, node.PeakRSSBytes)
		rows = append(rows, fmt.Sprintf("%d\t%s\t%.1f\t%s\t%s\t%v\t%d", node.ID, node.Zone, node.CPUSeconds,
			humanize.IBytes(node.PeakRSSBytes), humanize.Bytes(node.DiskWriteBytes), node.UninjectedFsyncP99, node.RestartCount))
	}
	writeColumns(text, rows)
	fmt.Fprintf(text, "nodes: %.1f cores, peak RSS %s", r.NodeCores, humanize.IBytes(peakRSSBytes))
	if r.Measurement == nil {
		fmt.Fprintf(text, ", %.1f µs of CPU per write\ndisk: %.2f bytes written and %.2f read per payload byte",
			r.NodeCPUMicrosecondsPerWrite, r.DiskBytesPerPayloadByte, r.DiskReadBytesPerPayloadByte)
	}
	if r.DiskReadsPerThousandRecords > 0 {
		fmt.Fprintf(text, ", %.1f reads per 1,000 records read", r.DiskReadsPerThousandRecords)
	}
	text.WriteString("\n")
	if r.NodeCPUMicrosecondsPerUntailedWrite > 0 {
		fmt.Fprintf(text, "tails: %.1f µs of CPU per record, beyond %.1f µs per write without them\n",
			r.NodeCPUMicrosecondsPerTailedRecord, r.NodeCPUMicrosecondsPerUntailedWrite)
	}
	if r.NodeCPUMicrosecondsPerRead > 0 {
		fmt.Fprintf(text, "reads: %.1f µs of CPU per call\n", r.NodeCPUMicrosecondsPerRead)
	}
}

func (r *Report) writeRecoveryTimes(text *bytes.Buffer) {
	for _, name := range r.PopulationNames {
		if catchUps := r.Populations[name].CatchUps; len(catchUps) > 0 {
			fmt.Fprintf(text, "catch-up of %s in each active window: %v ms\n", name, catchUps)
		}
	}
	for _, fault := range r.Faults {
		if fault.Refill > 0 {
			fmt.Fprintf(text, "refill after %s: %v ms\n", fault.Description, fault.Refill)
		}
	}
}

// writeStealTime prints the range of the 5 s means, since a change within a run moves latency and elastic throughput.
func (r *Report) writeStealTime(text *bytes.Buffer) {
	var means []float64
	for percents := range slices.Chunk(r.StealPercents, int(WindowDuration.Seconds())) {
		var sum float64
		for _, percent := range percents {
			sum += percent
		}
		means = append(means, sum/float64(len(percents)))
	}
	if len(means) > 0 {
		fmt.Fprintf(text, "host: steal time %.1f%% to %.1f%% per %v\n", slices.Min(means), slices.Max(means), WindowDuration)
	}
}
