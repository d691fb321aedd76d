//go:build linux

package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
)

// workload makes claim n a function of the seed and n alone, so that neither
// generating nor checking has to remember 200 million claims.
type workload struct {
	seed      uint64
	agents    int
	large     bool // about 700 bytes a block
	summaries int  // in 10,000 claims, derivations with 32 to 255 parents
	kept      int  // if not 0, no claim cites one that is so many before it
}

const (
	// The lanes of a wave are signed side by side, so a claim cites its own lane
	// or an earlier wave.
	laneSize = 512
	waveSize = 16 * laneSize

	claimGap    = 750 // µs, the lab's peak
	hotSubjects = 1_000_000
)

var (
	firstAt  = uint64(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	verdicts = []string{"exploitable", "not-exploitable", "crashes", "false-positive", "duplicate", "needs-triage"}
	prose    = strings.Repeat("the parser reads past the end of its buffer when a length field is negative; ", 200)
)

// statement identifies a finding. A verdict beyond the common ones is unique.
type statement struct{ subject, verdict int }

// plan is the shape of one claim.
type plan struct {
	kind    claim.Kind
	agent   int
	parents []int
	// The statement is own, but for what is copied from claim source.
	own                      statement
	source                   int
	sameSubject, sameVerdict bool
}

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// dice is a claim's own stream of numbers in [0, 1).
type dice struct{ rand.PCG }

func (w workload) dice(n int, stream uint64) (d dice) {
	d.Seed(mix(w.seed+stream<<32), mix(uint64(n)))
	return d
}

func (d *dice) roll() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

// logUniform returns a number below n. Each doubling above floor is as likely as
// the one before.
func (d *dice) logUniform(floor, n int) int {
	return min(n-1, int(float64(floor)*(math.Pow(1+float64(n)/float64(floor), d.roll())-1)))
}

// earlier picks a claim for n to cite. At 200 million, two in five are over a
// million claims old.
func (d *dice) earlier(n, reach int) int {
	cited := n - 1 - d.logUniform(200, reach)
	if cited/waveSize == n/waveSize && cited/laneSize != n/laneSize {
		cited -= waveSize
	}
	return cited
}

// plan gives 40% observations (85% of them with a statement of their own), 42%
// relays and 18% derivations.
func (w workload) plan(n int) plan {
	d := w.dice(n, 0)
	p := plan{kind: claim.Observe, agent: d.logUniform(w.agents/4+1, w.agents), own: statement{hotSubjects + n, len(verdicts) + n}}
	if d.roll() < 0.3 {
		p.own.subject = d.logUniform(1000, hotSubjects)
	}
	if d.roll() < 0.6 {
		p.own.verdict = d.logUniform(1, len(verdicts))
	}
	choice, parents := d.roll(), 1
	if n < waveSize || choice < 0.34 {
		return p
	}
	reach := n
	if w.kept > 0 && n > w.kept {
		reach = w.kept - 2*waveSize
	}
	p.source, p.sameSubject, p.sameVerdict = d.earlier(n, reach), true, true
	switch {
	case choice < 0.40:
		return p
	case choice < 0.82:
		p.kind = claim.Relay
	case choice < 1-float64(w.summaries)/10_000:
		p.kind, p.sameVerdict, parents = claim.Derive, d.roll() < 0.25, 1+int(-2*math.Log(1-d.roll()))
	default:
		p.kind, p.sameVerdict, parents = claim.Derive, false, 32+int(224*d.roll())
	}
	p.parents = append(make([]int, 0, parents), p.source)
	for len(p.parents) < parents {
		p.parents = append(p.parents, d.earlier(n, reach))
	}
	return p
}

func (w workload) statement(p plan) statement {
	if !p.sameSubject {
		return p.own
	}
	s := w.statement(w.plan(p.source))
	if !p.sameVerdict {
		s.verdict = p.own.verdict
	}
	return s
}

func subjectText(subject int) string {
	h := mix(uint64(subject))
	return fmt.Sprintf("pkg:lib%03x/%013x.c", h>>52, h&(1<<52-1))
}

func verdictText(verdict int) string {
	if verdict < len(verdicts) {
		return verdicts[verdict]
	}
	return fmt.Sprintf("fix:%x", verdict)
}

// content returns claim n without its lab, enrolment and parents.
func (w workload) content(n int, p plan) claim.Claim {
	d := w.dice(n, 1)
	// Machines' clocks differ, so ids arrive only roughly in order. No two claims
	// share a microsecond.
	c := claim.Claim{Kind: p.kind, At: firstAt + uint64(n^0x55)*claimGap}
	if p.kind == claim.Relay {
		return c
	}
	s := w.statement(p)
	c.Subject, c.Verdict = subjectText(s.subject), verdictText(s.verdict)
	if w.large {
		c.Body = prose[:min(len(prose), int(-800*math.Log(1-d.roll())))]
		c.Evidence = []claim.Evidence{{URI: fmt.Sprintf("s3://triage/crash-%016x.bin", d.Uint64()), SHA256: []byte(prose[:32])}}
	}
	return c
}

// origins adds the agents behind claim n to found, by a plain walk.
func (w workload) origins(n int, found map[int]bool) {
	seen := map[int]bool{n: true}
	for stack := []int{n}; len(stack) > 0; {
		p := w.plan(stack[len(stack)-1])
		stack = stack[:len(stack)-1]
		if p.kind == claim.Observe {
			found[p.agent] = true
		}
		for _, parent := range p.parents {
			if !seen[parent] {
				seen[parent], stack = true, append(stack, parent)
			}
		}
	}
}
