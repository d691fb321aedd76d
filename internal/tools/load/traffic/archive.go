package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"tallowreach.example/echomem/claim"
)

// Archive is a lab's past at its peak rate. Claim n is a function of the fields and n
// alone, so neither making nor checking it has to remember 200 million claims.
type Archive struct {
	Seed      uint64
	Agents    int
	Large     bool // about 700 bytes a block
	Summaries int  // in 10,000 claims
	Kept      int  // if not 0, no claim cites one that is so many before it
}

// An archive comes in waves of lanes. A claim cites its own lane or an earlier wave,
// so the lanes of a wave can be signed side by side.
const (
	LaneSize = 512
	WaveSize = 16 * LaneSize
)

// ClaimGap is the time between an archive's claims.
const ClaimGap = 750 * time.Microsecond

const hotSubjects = 1_000_000

// ArchiveTime returns about when claim n of an archive was made, in µs.
func ArchiveTime(n int) uint64 { return firstAt + uint64(n)*uint64(ClaimGap.Microseconds()) }

var (
	firstAt = uint64(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	prose   = sync.OnceValue(func() string { return fewWords(rand.New(rand.NewPCG(1, 1))) })
)

// topic identifies a finding. A verdict beyond the common ones is unique.
type topic struct{ subject, verdict int }

// An outline is the shape of one claim.
type outline struct {
	kind    claim.Kind
	agent   int
	parents []int
	// The topic is own, but for what is copied from claim source.
	own                      topic
	source                   int
	sameSubject, sameVerdict bool
}

func scatter(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// dice is a claim's own stream of numbers in [0, 1).
type dice struct{ rand.PCG }

func (a Archive) dice(n int, stream uint64) (d dice) {
	d.Seed(scatter(a.Seed+stream<<32), scatter(uint64(n)))
	return d
}

func (d *dice) roll() float64 { return float64(d.Uint64()>>11) / (1 << 53) }

// earlier picks a claim for n to cite.
func (d *dice) earlier(n, reach int) int {
	cited := n - 1 - citedAge(d.roll(), reach)
	if cited/WaveSize == n/WaveSize && cited/LaneSize != n/LaneSize {
		cited -= WaveSize
	}
	return cited
}

func (a Archive) outline(n int) outline {
	d := a.dice(n, 0)
	p := outline{kind: claim.Observe, agent: logUniform(d.roll(), a.Agents/4+1, a.Agents), own: topic{hotSubjects + n, len(commonVerdicts) + n}}
	if d.roll() < 0.3 {
		p.own.subject = logUniform(d.roll(), 1000, hotSubjects)
	}
	if d.roll() < 0.6 {
		p.own.verdict = logUniform(d.roll(), 1, len(commonVerdicts))
	}
	choice, parents := d.roll(), 1
	if n < WaveSize || choice < newEnd {
		return p
	}
	reach := n
	if a.Kept > 0 && n > a.Kept {
		reach = a.Kept - 2*WaveSize
	}
	p.source, p.sameSubject, p.sameVerdict = d.earlier(n, reach), true, true
	switch {
	case choice < observeEnd:
		return p
	case choice < relayEnd:
		p.kind = claim.Relay
	case choice < 1-float64(a.Summaries)/10_000:
		p.kind, p.sameVerdict, parents = claim.Derive, d.roll() < 0.25, usualParents(-math.Log(1-d.roll()))
	default:
		p.kind, p.sameVerdict, parents = claim.Derive, false, leastSummary+int(summarySpread*d.roll())
	}
	p.parents = append(make([]int, 0, parents), p.source)
	for len(p.parents) < parents {
		p.parents = append(p.parents, d.earlier(n, reach))
	}
	return p
}

func (a Archive) topic(p outline) topic {
	if !p.sameSubject {
		return p.own
	}
	s := a.topic(a.outline(p.source))
	if !p.sameVerdict {
		s.verdict = p.own.verdict
	}
	return s
}

func subjectText(subject int) string {
	h := scatter(uint64(subject))
	return fmt.Sprintf("pkg:lib%03x/%013x.c", h>>52, h&(1<<52-1))
}

func verdictText(verdict int) string {
	if verdict < len(commonVerdicts) {
		return commonVerdicts[verdict]
	}
	return fmt.Sprintf("fix:%x", verdict)
}

// Claim returns claim n without its lab, enrolment and parents, and the numbers of its agent and parents.
func (a Archive) Claim(n int) (c claim.Claim, agent int, parents []int) {
	p := a.outline(n)
	return a.content(n, p), p.agent, p.parents
}

// Subject returns the subject of claim n.
func (a Archive) Subject(n int) string { return subjectText(a.topic(a.outline(n)).subject) }

func (a Archive) content(n int, p outline) claim.Claim {
	d := a.dice(n, 1)
	// Machines' clocks differ, so ids arrive only roughly in order. No two claims
	// share a microsecond.
	c := claim.Claim{Kind: p.kind, At: ArchiveTime(n ^ 0x55)}
	if p.kind == claim.Relay {
		return c
	}
	s := a.topic(p)
	c.Subject, c.Verdict = subjectText(s.subject), verdictText(s.verdict)
	if a.Large {
		text := prose()[int(d.roll()*float64(len(prose())-longestBody)):]
		c.Body = text[:min(longestBody, int(-800*math.Log(1-d.roll())))]
		c.Evidence = []claim.Evidence{{URI: fmt.Sprintf("s3://triage/crash-%016x.bin", d.Uint64()), SHA256: []byte(text[:32])}}
	}
	return c
}
