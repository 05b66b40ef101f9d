package report

import (
	"encoding/xml"
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Dimensions of a chart, in pixels.
const (
	chartWidth  = 900
	chartHeight = 290
	plotLeft    = 64
	plotRight   = chartWidth - 16
	plotTop     = 62
	plotBottom  = chartHeight - 38
	// infiniteY is the row above the plot that marks infinite values.
	infiniteY = plotTop - 12
)

// seriesColors remain distinct with the common forms of color blindness.
var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// chart is a line chart over the time of a run.
type chart struct {
	title           string
	isLogarithmic   bool
	durationSeconds float64
	warmupSeconds   float64
	faults          []Fault
	series          []series
}

// series is a line. One without a label has no legend entry.
type series struct {
	label  string
	points []point
}

// point is the value of one second. The line is interrupted at missing seconds and infinite values.
type point struct {
	second int
	value  float64
}

// axis maps values to the vertical position.
type axis struct {
	isLogarithmic bool
	ticks         []float64
}

func escapeXML(text string) string {
	var escaped strings.Builder
	_ = xml.EscapeText(&escaped, []byte(text)) // A strings.Builder does not fail.
	return escaped.String()
}

// chooseTickStep returns 1, 2 or 5 times a power of ten, which divides extent into at most maxStepCount steps.
func chooseTickStep(extent, maxStepCount float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(extent/maxStepCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude*maxStepCount >= extent {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

func (c *chart) makeAxis() axis {
	const smallest, largest = 1e-3, 1e12
	minimum, maximum := 1.0, 1.0
	for _, line := range c.series {
		for _, p := range line.points {
			if p.value >= smallest && p.value <= largest {
				minimum, maximum = min(minimum, p.value), max(maximum, p.value)
			}
		}
	}
	a := axis{isLogarithmic: c.isLogarithmic}
	if c.isLogarithmic {
		for exponent := math.Floor(math.Log10(minimum)); exponent <= max(1, math.Ceil(math.Log10(maximum))); exponent++ {
			a.ticks = append(a.ticks, math.Pow(10, exponent))
		}
		return a
	}
	step := chooseTickStep(maximum, 5)
	for index := 0.0; index <= math.Ceil(maximum/step); index++ {
		a.ticks = append(a.ticks, index*step)
	}
	return a
}

func (a axis) getY(value float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	value = min(high, max(low, value))
	if a.isLogarithmic {
		low, high, value = math.Log(low), math.Log(high), math.Log(value)
	}
	return plotBottom - (value-low)/(high-low)*(plotBottom-plotTop)
}

func (c *chart) getX(seconds float64) float64 {
	return plotLeft + min(1, max(0, seconds/c.durationSeconds))*(plotRight-plotLeft)
}

func formatTick(value float64) string {
	return strconv.FormatFloat(math.Round(value*1e3)/1e3, 'f', -1, 64)
}

// renderCharts returns one SVG document with the charts below each other.
func renderCharts(charts []*chart) string {
	var svg strings.Builder
	height := len(charts) * chartHeight
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" width="%[1]d" height="%[2]d" role="img" `+
		`font-family="system-ui, sans-serif" font-size="12" fill="#333">`+"\n"+`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n", chartWidth, height)
	for index, c := range charts {
		fmt.Fprintf(&svg, `<g transform="translate(0 %d)">`+"\n", index*chartHeight)
		fmt.Fprintf(&svg, `<text x="%d" y="20" font-size="14" font-weight="600">%s</text>`+"\n", plotLeft, escapeXML(c.title))
		a := c.makeAxis()
		c.renderIntervals(&svg)
		c.renderGrid(&svg, a)
		c.renderSeries(&svg, a)
		svg.WriteString("</g>\n")
	}
	return svg.String() + "</svg>\n"
}

// renderIntervals shades the warmup and the faults. Labels alternate between rows so that they do not collide.
func (c *chart) renderIntervals(svg *strings.Builder) {
	renderInterval := func(fromSeconds, toSeconds float64, label, color string, row int) {
		x := c.getX(fromSeconds)
		fmt.Fprintf(svg, `<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="%s" fill-opacity="0.14"><title>%s</title></rect>`+"\n",
			x, plotTop, max(2, c.getX(toSeconds)-x), plotBottom-plotTop, color, escapeXML(label))
		labelX := min(x+4, plotRight-6*float64(len(label)))
		fmt.Fprintf(svg, `<text x="%.1f" y="%d" font-size="11" fill="#666">%s</text>`+"\n", labelX, plotTop+13*(row+1), escapeXML(label))
	}
	if c.warmupSeconds > 0 {
		renderInterval(0, c.warmupSeconds, "warmup", "#999", 0)
	}
	for index, fault := range c.faults {
		renderInterval(fault.FromSeconds, fault.ToSeconds, fault.Description, "#e69f00", index%4)
	}
}

func (c *chart) renderGrid(svg *strings.Builder, a axis) {
	for _, tick := range a.ticks {
		fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#000" stroke-opacity="0.12"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`+"\n",
			plotLeft, a.getY(tick), plotRight, plotLeft-8, a.getY(tick)+4, formatTick(tick))
	}
	step := chooseTickStep(max(1, c.durationSeconds), 12)
	for index := 0.0; index*step <= c.durationSeconds; index++ {
		fmt.Fprintf(svg, `<text x="%.1f" y="%d" text-anchor="middle">%ss</text>`+"\n", c.getX(index*step), plotBottom+18, formatTick(index*step))
	}
}

func (c *chart) renderSeries(svg *strings.Builder, a axis) {
	legendX, hasInfinite := plotLeft, false
	for index, line := range c.series {
		color := seriesColors[index%len(seriesColors)]
		var path strings.Builder
		nextSecond := -1
		for _, p := range line.points {
			x := c.getX(float64(p.second) + 0.5)
			switch {
			case math.IsInf(p.value, 1):
				hasInfinite = true
				fmt.Fprintf(&path, "M%.1f %dl5 5m0 -5l-5 5", x-2.5, infiniteY-2)
				continue
			case p.second == nextSecond:
				fmt.Fprintf(&path, "L%.1f %.1f", x, a.getY(p.value))
			default:
				fmt.Fprintf(&path, "M%.1f %.1fh2", x-2, a.getY(p.value)) // An isolated second stays visible.
			}
			nextSecond = p.second + 1
		}
		fmt.Fprintf(svg, `<path d="%s" fill="none" stroke="%s" stroke-width="2" stroke-linecap="round" stroke-linejoin="round"/>`+"\n", path.String(), color)
		if line.label != "" {
			fmt.Fprintf(svg, `<path d="M%d 34h18" stroke="%s" stroke-width="3"/><text x="%d" y="38">%s</text>`+"\n", legendX, color, legendX+23, escapeXML(line.label))
			legendX += 44 + 7*len(line.label)
		}
	}
	if hasInfinite {
		fmt.Fprintf(svg, `<text x="%d" y="%d" text-anchor="end">failed</text>`+"\n", plotLeft-8, infiniteY+4)
	}
}
