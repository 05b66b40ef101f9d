package report

import (
	"fmt"
	"html/template"
	"io"
	"strings"
)

var pageTemplate = template.Must(template.New("page").Parse(`<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>fairlog bench: {{.Name}}</title>
<style>
body { font-family: system-ui, sans-serif; color: #222; background: #fff; max-width: 960px; margin: 2rem auto; padding: 0 1rem; }
svg { max-width: 100%; height: auto; }
pre { font-size: 12px; background: #f6f6f6; padding: 1rem; overflow-x: auto; }
</style>
<h1>{{.Name}}: {{if .Passed}}passed{{else}}failed{{end}}</h1>
<pre>{{.Table}}</pre>
<h2>Latency</h2>
<p>From the scheduled send time to the acknowledgment, for each second. A cross above a plot marks a
percentile that is infinite, because operations ended refused, unknown or unsent.</p>
{{.Latency}}
<h2>Goodput and nodes</h2>
{{.Resources}}
</html>
`))

func (r *Report) newChart(title string, isLogarithmic bool, lines ...series) *chart {
	return &chart{
		title: title, isLogarithmic: isLogarithmic, series: lines,
		durationSeconds: r.DurationSeconds, warmupSeconds: r.WarmupSeconds, faults: r.Faults,
	}
}

// makeLatencySeries omits the seconds in which the population scheduled nothing.
func (p *Population) makeLatencySeries(label string, getLatency func(Second) Milliseconds) series {
	line := series{label: label}
	for _, second := range p.Timeline {
		if second.Scheduled > 0 {
			line.points = append(line.points, point{second.Second, float64(getLatency(second))})
		}
	}
	return line
}

func getP50(second Second) Milliseconds { return second.P50 }
func getP99(second Second) Milliseconds { return second.P99 }

func (r *Report) makeNodeChart(title string, getBytes func(NodeSecond) uint64) *chart {
	c := r.newChart(title, false)
	for _, node := range r.Nodes {
		var line series
		for _, sample := range node.Timeline {
			line.points = append(line.points, point{sample.Second, float64(getBytes(sample)) / (1 << 20)})
		}
		c.series = append(c.series, line)
	}
	return c
}

// WriteHTML writes the report as one page without scripts or external resources.
func (r *Report) WriteHTML(output io.Writer) error {
	var table strings.Builder
	if err := r.WriteTable(&table); err != nil {
		return err
	}
	var latencyCharts []*chart
	goodputChart := r.newChart("Goodput, MB/s", false)
	for _, name := range r.PopulationNames {
		p := r.Populations[name]
		latencyCharts = append(latencyCharts, r.newChart(name+": latency, ms", true,
			p.makeLatencySeries("p99", getP99), p.makeLatencySeries("p50", getP50)))
		goodput := series{label: name}
		for _, second := range p.Timeline {
			goodput.points = append(goodput.points, point{second.Second, second.GoodputMBPerSecond})
		}
		goodputChart.series = append(goodputChart.series, goodput)
	}
	resourceCharts := []*chart{
		goodputChart,
		r.makeNodeChart("Resident memory of each node, MiB", func(s NodeSecond) uint64 { return s.RSSBytes }),
		r.makeNodeChart("Disk use of each node, MiB", func(s NodeSecond) uint64 { return s.DiskUsedBytes }),
	}
	return pageTemplate.Execute(output, map[string]any{
		"Name":      r.Name,
		"Passed":    r.Passed,
		"Table":     table.String(),
		"Latency":   template.HTML(renderCharts(latencyCharts)),  //nolint:gosec // renderCharts escapes all text.
		"Resources": template.HTML(renderCharts(resourceCharts)), //nolint:gosec // As above.
	})
}

// LabeledReport is one line of WriteComparison.
type LabeledReport struct {
	Label  string
	Report *Report
}

// WriteComparison writes an SVG with one chart for each of populationNames, which has each report's
// p99 over time and the first report's faults. No names selects the in-share populations, or else all.
func WriteComparison(output io.Writer, reports []LabeledReport, populationNames []string) error {
	first := reports[0].Report
	if len(populationNames) == 0 {
		for _, name := range first.PopulationNames {
			if first.Populations[name].InShare {
				populationNames = append(populationNames, name)
			}
		}
	}
	if len(populationNames) == 0 {
		populationNames = first.PopulationNames
	}
	var charts []*chart
	for _, name := range populationNames {
		c := first.newChart(name+": p99 latency of each second, ms", true)
		for _, labeled := range reports {
			p := labeled.Report.Populations[name]
			if p == nil {
				return fmt.Errorf("report %q has no population %q", labeled.Label, name)
			}
			c.durationSeconds = max(c.durationSeconds, labeled.Report.DurationSeconds)
			c.series = append(c.series, p.makeLatencySeries(labeled.Label, getP99))
		}
		charts = append(charts, c)
	}
	_, err := io.WriteString(output, renderCharts(charts))
	return err
}
