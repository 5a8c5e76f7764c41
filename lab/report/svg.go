package report

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// A Chart is some lines over one pair of axes.
type Chart struct {
	Title, X string
	Log      bool    // of the vertical axis
	Floor    float64 // drawn as a dashed line, unless zero
	Lines    []Line
}

// A Line is named points, in order of X.
type Line struct {
	Name   string
	Points []Point
}

// A Point whose Y is NaN is left out. One at infinity is a cross above the plot.
type Point struct{ X, Y float64 }

// The layout of one chart, in pixels.
const (
	chartWidth, chartHeight = 780, 260
	plotLeft, plotRight     = 64.0, 600.0
	plotTop, plotBottom     = 44.0, 216.0
	// maxDots is the longest line on which each point is marked.
	maxDots = 20
)

// colours can be told apart with any common colour blindness.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// SVG draws charts one above the other.
func SVG(charts []Chart) []byte {
	var b bytes.Buffer
	fmt.Fprintf(&b, `<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		chartWidth, chartHeight*len(charts))
	b.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for i, chart := range charts {
		fmt.Fprintf(&b, `<g transform="translate(0 %d)">`+"\n", i*chartHeight)
		chart.draw(&b)
		b.WriteString("</g>\n")
	}
	b.WriteString("</svg>\n")
	return b.Bytes()
}

func (c Chart) draw(b *bytes.Buffer) {
	x, y := c.axes()
	fmt.Fprintf(b, `<text x="%g" y="22" font-size="14" font-weight="bold">%s</text>`+"\n", plotLeft, html.EscapeString(c.Title))
	text(b, (plotLeft+plotRight)/2, plotBottom+36, "middle", "black", c.X)
	for _, tick := range x.ticks {
		text(b, x.place(tick), plotBottom+18, "middle", "#555", fmt.Sprintf("%.7g", tick))
	}
	for _, tick := range y.ticks {
		fmt.Fprintf(b, `<path d="M%g %.1fH%g" stroke="#ddd"/>`+"\n", plotLeft, y.place(tick), plotRight)
		text(b, plotLeft-6, y.place(tick)+4, "end", "#555", fmt.Sprintf("%.7g", tick))
	}
	for i, line := range c.Lines {
		line.draw(b, x, y, colours[i%len(colours)])
		text(b, plotRight+14, plotTop+18*float64(i), "start", colours[i%len(colours)], "— "+line.Name)
	}
	if c.Floor > 0 {
		fmt.Fprintf(b, `<path d="M%g %.1fH%g" stroke="#555" stroke-dasharray="4"/>`+"\n", plotLeft, y.place(c.Floor), plotRight)
		text(b, plotRight+14, plotTop+18*float64(len(c.Lines)), "start", "#555", fmt.Sprintf("- - floor, %g", c.Floor))
	}
}

func (l Line) draw(b *bytes.Buffer, x, y axis, colour string) {
	var path []byte
	pen := 'M'
	for _, p := range l.Points {
		if math.IsInf(p.Y, 1) {
			text(b, x.place(p.X), plotTop-4, "middle", colour, "×")
			pen = 'M'
		} else if finite(p.Y) {
			path, pen = fmt.Appendf(path, "%c%.1f %.1f", pen, x.place(p.X), y.place(p.Y)), 'L'
			if len(l.Points) <= maxDots {
				fmt.Fprintf(b, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`+"\n", x.place(p.X), y.place(p.Y), colour)
			}
		}
	}
	fmt.Fprintf(b, `<path d="%s" fill="none" stroke="%s" stroke-width="1.5"/>`+"\n", path, colour)
}

func text(b *bytes.Buffer, x, y float64, anchor, colour, content string) {
	fmt.Fprintf(b, `<text x="%.1f" y="%.1f" text-anchor="%s" fill="%s">%s</text>`+"\n", x, y, anchor, colour, html.EscapeString(content))
}

// An axis maps the range of its ticks to pixels.
type axis struct {
	ticks    []float64
	log      bool
	from, to float64
}

func (c Chart) axes() (x, y axis) {
	maxX, minY, maxY := 0.0, math.Inf(1), c.Floor
	if c.Floor > 0 {
		minY = c.Floor
	}
	for _, line := range c.Lines {
		for _, p := range line.Points {
			if maxX = max(maxX, p.X); finite(p.Y) && p.Y > 0 {
				minY, maxY = min(minY, p.Y), max(maxY, p.Y)
			}
		}
	}
	x = axis{ticks: evenTicks(maxX), from: plotLeft, to: plotRight}
	y = axis{ticks: evenTicks(maxY), from: plotBottom, to: plotTop}
	if c.Log && maxY > 0 {
		y.ticks, y.log = logTicks(minY, maxY), true
	}
	return x, y
}

func (a axis) place(value float64) float64 {
	low, high := a.ticks[0], a.ticks[len(a.ticks)-1]
	if a.log {
		low, high, value = math.Log(low), math.Log(high), math.Log(max(value, low))
	}
	return a.from + (a.to-a.from)*(value-low)/(high-low)
}

// roundNumber returns the n-th of ..., 0.5, 1, 2, 5, 10, ..., where the 0th is 1.
func roundNumber(n int) float64 {
	decade := int(math.Floor(float64(n) / 3))
	return [3]float64{1, 2, 5}[n-3*decade] * math.Pow10(decade)
}

// smallestTick is the place in roundNumber of 0.001.
const smallestTick = -9

// evenTicks returns at most six round steps from zero to at least high.
func evenTicks(high float64) []float64 {
	if high <= 0 {
		return []float64{0, 1}
	}
	n := smallestTick
	for roundNumber(n)*6 < high {
		n++
	}
	ticks := []float64{0}
	for ticks[len(ticks)-1] < high {
		ticks = append(ticks, float64(len(ticks))*roundNumber(n))
	}
	return ticks
}

// logTicks returns the round numbers that span low to high.
func logTicks(low, high float64) []float64 {
	n := smallestTick
	for roundNumber(n+1) < low {
		n++
	}
	ticks := []float64{roundNumber(n), roundNumber(n + 1)}
	for ticks[len(ticks)-1] < high {
		ticks = append(ticks, roundNumber(n+len(ticks)))
	}
	return ticks
}
