package report

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"
)

// PhaseNames lists the consecutive phases of an append. fairlogv1.AppendTrace defines those from decode to result.
var PhaseNames = [...]string{
	"generator", "client", "network", "decode", "loop_wait", "check", "admission",
	"replication", "follower_flush", "leader_flush", "apply", "result",
}

// Phases has a duration for each of PhaseNames.
type Phases [len(PhaseNames)]time.Duration

// PhaseSums has the sum of the traced appends in each latency bucket of a Histogram.
type PhaseSums map[int]PhaseSum

// PhaseSum is the sum of Count appends.
type PhaseSum struct {
	Count  uint64 `json:"count"`
	Phases Phases `json:"phases_ns"`
}

// Record adds an append.
func (s PhaseSums) Record(latency time.Duration, phases Phases) {
	s.addSum(getBucket(latency), PhaseSum{1, phases})
}

func (s PhaseSums) addSum(bucket int, added PhaseSum) {
	sum := s[bucket]
	sum.Count += added.Count
	for index, duration := range added.Phases {
		sum.Phases[index] += duration
	}
	s[bucket] = sum
}

func (s PhaseSums) merge(other PhaseSums) {
	for bucket, sum := range other {
		s.addSum(bucket, sum)
	}
}

// PhaseRow has the mean of one phase in the appends between the 45th and 55th percentile of latency, and above the 99th.
type PhaseRow struct {
	Name    string       `json:"name"`
	Typical Milliseconds `json:"typical_ms"`
	Slowest Milliseconds `json:"slowest_ms"`
}

// computeRows returns a row for each of PhaseNames, or nil without traces.
func (s PhaseSums) computeRows() (rows []PhaseRow) {
	if len(s) == 0 {
		return nil
	}
	typical, slowest := s.computeMeans(0.45, 0.55), s.computeMeans(0.99, 1)
	for index, name := range PhaseNames {
		rows = append(rows, PhaseRow{name, ToMilliseconds(typical[index]), ToMilliseconds(slowest[index])})
	}
	return rows
}

// computeMeans returns the means of the appends between two quantiles of latency. A bucket at an edge counts in part.
func (s PhaseSums) computeMeans(fromQuantile, toQuantile float64) (means Phases) {
	var totalCount, rank float64
	for _, sum := range s {
		totalCount += float64(sum.Count)
	}
	fromRank, toRank := fromQuantile*totalCount, toQuantile*totalCount
	for _, bucket := range slices.Sorted(maps.Keys(s)) {
		count := float64(s[bucket].Count)
		if overlap := min(rank+count, toRank) - max(rank, fromRank); overlap > 0 {
			for index, duration := range s[bucket].Phases {
				means[index] += time.Duration(float64(duration) / count * overlap / (toRank - fromRank))
			}
		}
		rank += count
	}
	return means
}

func (r *Report) writePhases(text *bytes.Buffer) {
	if len(r.Phases) == 0 {
		return
	}
	rows := []string{"in-share phases, ms", "typical", "slowest 1%"}
	for _, row := range r.Phases {
		rows[0] += "\t" + row.Name
		rows[1] += fmt.Sprintf("\t%.2f", float64(row.Typical))
		rows[2] += fmt.Sprintf("\t%.2f", float64(row.Slowest))
	}
	writeColumns(text, rows)
}
