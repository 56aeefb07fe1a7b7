package drive

import (
	"bytes"
	"fmt"
	"html"
	"math"
)

// The chart's measures, in pixels.
const (
	chartWidth, chartHeight = 900, 540
	plotLeft, plotWidth     = 80, 740
	plotHeight              = 190
	goodputTop, latencyTop  = 70, 305
)

// panel is one plot. place maps a value to its height, from 0 to 1.
type panel struct {
	svg   *bytes.Buffer
	top   float64
	place func(float64) float64
}

// chart draws goodput above latency, second by second, as SVG.
func (r *Report) chart(s *Summary) []byte {
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", chartWidth, chartHeight)
	fmt.Fprintf(&svg, `<rect width="100%%" height="100%%" fill="white"/><text x="%d" y="26" font-size="14">%s</text>`+"\n", plotLeft, html.EscapeString(r.title()))
	var goodput, p50, p99 []float64
	highest := 1.0
	for _, point := range s.Series {
		goodput, p50, p99 = append(goodput, float64(point.Goodput)), append(p50, float64(point.P50)), append(p99, float64(point.P99))
		highest = max(highest, float64(point.Goodput))
	}
	step := roundStep(highest / 4)
	ceiling := step * math.Ceil(highest/step)
	upper := panel{&svg, goodputTop, func(v float64) float64 { return v / ceiling }}
	upper.heading("goodput, statements/s")
	for v := 0.0; v <= ceiling; v += step {
		upper.rule(v, "#ddd")
	}
	upper.line(goodput, "#1b7837", "goodput")

	lower := panel{&svg, latencyTop, func(ms float64) float64 { return (math.Log10(ms) + 1) / 5 }}
	lower.heading("latency, ms (a refused or abandoned transaction is drawn at the top)")
	for power := -1; power <= 4; power++ {
		lower.rule(math.Pow10(power), "#ddd")
	}
	lower.rule(float64(LatencyLimit), "#f4a582")
	lower.line(p50, "#2166ac", "p50")
	lower.line(p99, "#b2182b", "p99")

	seconds := float64(len(s.Series))
	for t := 0.0; t <= seconds; t += roundStep(seconds / 10) {
		fmt.Fprintf(&svg, `<text x="%.1f" y="%d" text-anchor="middle">%.0f s</text>`+"\n", plotLeft+plotWidth*t/seconds, latencyTop+plotHeight+20, t)
	}
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

// roundStep returns the lowest of 1, 2, 5, 10, 20, ... that is at least x.
func roundStep(x float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, digit := range []float64{1, 2, 5} {
			if digit*power >= x {
				return digit * power
			}
		}
	}
}

func (p panel) y(v float64) float64 { return p.top + plotHeight*(1-min(max(p.place(v), 0), 1)) }

func (p panel) heading(text string) {
	fmt.Fprintf(p.svg, `<text x="%d" y="%.1f" font-weight="bold">%s</text>`+"\n", plotLeft, p.top-12, text)
}

func (p panel) rule(v float64, colour string) {
	fmt.Fprintf(p.svg, `<path d="M%d %.1fh%d" stroke="%s"/><text x="%d" y="%.1f" text-anchor="end">%.8g</text>`+"\n",
		plotLeft, p.y(v), plotWidth, colour, plotLeft-8, p.y(v)+4, v)
}

func (p panel) line(values []float64, colour, label string) {
	fmt.Fprintf(p.svg, `<polyline fill="none" stroke="%s" stroke-width="1.5" points="`, colour)
	for i, v := range values {
		fmt.Fprintf(p.svg, "%.1f,%.1f ", plotLeft+plotWidth*(float64(i)+0.5)/float64(len(values)), p.y(v))
	}
	fmt.Fprintf(p.svg, `"/><text x="%d" y="%.1f" fill="%s">%s</text>`+"\n", plotLeft+plotWidth+8, p.y(values[len(values)-1])+4, colour, label)
}
