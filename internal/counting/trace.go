package counting

// MostRuns is the most runs that may lie beneath a conclusion that stands. A run counts once for each of its reports.
const MostRuns = 256

// Trace sums up a conclusion's roots in one word, which follows from its parents' without
// a walk. Its low bits bound the number of their runs, and the rest is a Bloom filter of their findings and those of the derivations between.
type Trace uint64

const (
	runBits, filterBits = 9, 54

	// Unsure is the trace of no findings and of an unknown number of runs.
	Unsure Trace = 1<<runBits - 1
	// Anywhere is the trace of any finding, and of no runs.
	Anywhere Trace = (1<<filterBits - 1) << runBits
)

// WithReport returns the trace of a root whose run has a report, which passes for a second run.
func (t Trace) WithReport() Trace { return t + 1 }

// TraceOf returns the trace of one root.
func TraceOf(finding uint64, hasRun bool) Trace {
	hash := (finding + 1) * 0x9e3779b97f4a7c15
	t := Trace(1<<(hash>>48%filterBits)|1<<(hash>>32&0xffff%filterBits)) << runBits
	if hasRun {
		t++
	}
	return t
}

// Join returns the trace of the roots of both.
func (t Trace) Join(other Trace) Trace {
	return (t|other)&Anywhere | min(t&Unsure+other&Unsure, Unsure)
}

// OfOneRoot returns the trace of a conclusion that has reached one root by several ways.
func (t Trace) OfOneRoot() Trace {
	const runAndReport = 2
	if t.NeedsWalk() {
		return t
	}
	return t&Anywhere | min(t&Unsure, runAndReport)
}

// NeedsWalk reports whether the conclusion may fail to stand even where nothing is withdrawn or copied.
func (t Trace) NeedsWalk() bool { return t&Unsure > MostRuns }

// SeveralRuns reports whether the conclusion may have other runs beneath it than its least.
func (t Trace) SeveralRuns() bool { return t&Unsure > 1 }

// MayRestOn is true of every finding that has one of the roots or derivations, and of a few others.
func (t Trace) MayRestOn(finding uint64) bool { return t.MayHave(TraceOf(finding, false)) }

// MayHave is MayRestOn for the trace of a finding. If that has a run, so must the conclusion.
func (t Trace) MayHave(finding Trace) bool {
	return finding&Anywhere&^t == 0 && t&Unsure >= finding&Unsure
}
