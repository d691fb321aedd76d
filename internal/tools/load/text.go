package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String lays the report out for a terminal, with the verdict last.
func (r *Report) String() string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	line := func(format string, args ...any) { _, _ = fmt.Fprintf(table, format+"\n", args...) }

	line("%d nodes, %d agents, shape %s, seed %d, %g claims a second (%g in bursts) in requests of %d, for %g s",
		r.Nodes, r.Agents, r.Shape, r.Seed, r.Rate, r.Rate*r.Burst, r.Batch, r.Seconds)
	if len(r.Windows) > 1 {
		line("\nCounted, ms\tp50\tp99\tmax\tworst node's p99")
		for _, w := range r.Windows {
			line("from %g s\t%.0f\t%.0f\t%.0f\t%.0f", w.From, w.P50, w.P99, w.Max, w.NodeP99.Worst)
		}
	}

	line("\nSince due, ms\tn\tp50\tp99\tmax")
	latency := func(name string, l Latency) { line("%s\t%d\t%.1f\t%.1f\t%.1f", name, l.N, l.P50, l.P99, l.Max) }
	latency("sent", r.Lateness)
	for _, outcome := range slices.Sorted(maps.Keys(r.Calls)) {
		latency(outcome, r.Calls[outcome])
	}
	latency("counted", r.Counted.Latency)
	if f := r.Flood; f != nil {
		for _, outcome := range slices.Sorted(maps.Keys(f.Calls)) {
			latency("flood: "+outcome, f.Calls[outcome])
		}
	}

	line("\nFor each node\tnodes\tmean\tworst")
	spread := func(name string, places int, s Spread) {
		if s.Nodes > 0 {
			line("%s\t%d\t%.*f\t%.*f (%s)", name, s.Nodes, places, s.Mean, places, s.Worst, s.WorstNode)
		}
	}
	spread("p99 to counted, ms", 0, r.Counted.NodeP99)
	spread("CPU a claim, µs", 1, r.CPU)
	spread("bytes received a block byte", 3, r.Received)
	spread("bytes sent a block byte", 3, r.Sent)
	spread("private memory, MiB", 0, r.Memory)
	spread("CPU at rest, % of a core", 2, r.IdleCPU)

	line("\nStored %.0f claims a second, of %.0f bytes a block. Links changed %d times.", r.StoredRate, r.BlockBytes, r.LinkChanges)
	a := r.Agreement
	if len(a.Down) > 0 {
		line("Down at the end: %s", strings.Join(a.Down, " "))
	}
	if a.Agreed {
		line("%d nodes agree after %.1f s: %d claims, %d pending, digest %.16s.", r.Nodes-len(a.Down), a.Seconds, a.Claims, a.Pending, a.Digest)
	}
	for _, fault := range r.Faults {
		line("WRONG: %s", fault)
	}
	line("Checked %d counts and %d findings: %d wrong.", r.CountsChecked, r.FindingsChecked, r.Wrong)
	_ = table.Flush() // a strings.Builder takes everything
	return out.String()
}

// Curve lays out goodput and delay against offered load, with a line for each report of a run with a flood.
func Curve(reports []*Report) string {
	var out strings.Builder
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "Offered/s\tUnsent/s\tStored/s\tDelay, ms\tQuiet: failed\tp99 to 201, ms\tdelay, ms\tReads failed\tMiB\tAgreed in, s")
	for _, r := range reports {
		f := r.Flood
		_, _ = fmt.Fprintf(table, "%.0f\t%.0f\t%.0f\t%.0f\t%s\t%.0f\t%.0f\t%s\t%.0f\t%.1f\n",
			f.Rate+float64(r.Offered())/r.Seconds, float64(f.Calls[unsent].N)/r.Seconds, f.Goodput+r.StoredRate, f.NodeP99.Worst,
			r.failed(publishing), r.Stored().P99, r.Counted.NodeP99.Worst, r.failed(reading), r.Memory.Worst, r.Agreement.Seconds)
	}
	_ = table.Flush() // a strings.Builder takes everything
	return out.String()
}

// failed says how many calls of a kind were refused or not answered.
func (r *Report) failed(call string) string {
	failed, all := 0, 0
	for outcome, took := range r.Calls {
		if !strings.HasPrefix(outcome, call) {
			continue
		}
		all += took.N
		if strings.Contains(outcome, refused) || strings.HasSuffix(outcome, unanswered) {
			failed += took.N
		}
	}
	return fmt.Sprint(failed, " of ", all)
}
