package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The picture has one panel for each figure, with the nodes on a log scale.
const (
	panelWidth, height = 300.0, 290.0
	left, right        = 55.0, 275.0
	top, bottom        = 70.0, 240.0
	gridLines          = 4
)

var panels = []struct{ column, title string }{
	{"cpu", "CPU for each claim, µs"},
	{"received", "Bytes received for each block byte"},
	{"p99", "p99 from publish to counted, ms"},
}

var series = []struct{ suffix, label, colour string }{
	{"_mean", "mean node", "#0b62a4"},
	{"_worst", "worst node", "#c8551b"},
}

// picture collects SVG elements.
type picture struct{ strings.Builder }

func (p *picture) add(format string, args ...any) { _, _ = fmt.Fprintf(p, format+"\n", args...) }

func (p *picture) text(x, y float64, anchor, colour string, text any) {
	p.add(`<text x="%.0f" y="%.0f" text-anchor="%s" fill="%s">%v</text>`, x, y, anchor, colour, text)
}

func draw(out io.Writer, in io.Reader) error {
	columns, err := readColumns(in)
	if err != nil {
		return err
	}
	width := panelWidth * float64(len(panels))
	var p picture
	p.add(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" font-family="sans-serif" font-size="12">`, width, height)
	p.add(`<rect width="100%%" height="100%%" fill="white"/>`)
	p.text(left, 22, "start", "black", fmt.Sprintf("One node's costs as the lab grows, at %g claims a second on one machine", columns["rate"][0]))
	for i, s := range series {
		p.text(width-200+90*float64(i), 22, "start", s.colour, "● "+s.label)
	}
	for i, panel := range panels {
		p.add(`<g transform="translate(%g)">`, panelWidth*float64(i))
		p.panel(panel.title, columns["nodes"], func(suffix string) []float64 { return columns[panel.column+suffix] })
		p.add(`</g>`)
	}
	p.add(`</svg>`)
	_, err = io.WriteString(out, p.String())
	return err
}

func (p *picture) panel(title string, nodes []float64, values func(suffix string) []float64) {
	step := roundUp(slices.Max(values("_worst")) / gridLines)
	x := func(n float64) float64 {
		return left + 15 + (right-left-30)*math.Log(n/nodes[0])/math.Log(nodes[len(nodes)-1]/nodes[0])
	}
	y := func(v float64) float64 { return bottom - (bottom-top)*v/(step*gridLines) }

	p.text((left+right)/2, top-16, "middle", "black", title)
	p.text((left+right)/2, bottom+38, "middle", "#555", "nodes")
	for i := range gridLines + 1 {
		v := step * float64(i)
		p.add(`<path d="M%g %.1fH%g" stroke="#ddd"/>`, left, y(v), right)
		p.text(left-6, y(v)+4, "end", "#555", fmt.Sprintf("%.4g", v))
	}
	for _, n := range nodes {
		p.text(x(n), bottom+18, "middle", "#555", n)
	}
	for _, s := range series {
		var points []string
		for i, v := range values(s.suffix) {
			points = append(points, fmt.Sprintf("%.1f,%.1f", x(nodes[i]), y(v)))
			p.add(`<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`, x(nodes[i]), y(v), s.colour)
		}
		p.add(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.Join(points, " "), s.colour)
	}
}

// roundUp keeps one significant digit.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(v)))
	return unit * math.Ceil(v/unit)
}

func readColumns(in io.Reader) (map[string][]float64, error) {
	rows, err := csv.NewReader(in).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) < 3 {
		return nil, errors.New("a plot needs a header and two sizes")
	}
	columns := map[string][]float64{}
	for _, row := range rows[1:] {
		for i, name := range rows[0] {
			v, err := strconv.ParseFloat(row[i], 64)
			if err != nil {
				return nil, err
			}
			columns[name] = append(columns[name], v)
		}
	}
	return columns, nil
}
