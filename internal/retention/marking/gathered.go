package marking

import (
	"tallowreach.example/echomem/internal/store/seqset"
)

// step is what a sweep remembers of an old claim until it judges its finding.
type step struct {
	Step
	next place // in its finding's list, or in that of the free
}

// place numbers a step in gathered, from 1.
type place uint32

const stepsInChunk = 1 << 10

// gathered is the steps of the findings that a sweep has yet to judge. A large store has millions, so they lie in chunks without pointers.
type gathered struct {
	findings seqset.Set
	highest  uint64 // of findings
	lists    map[uint64]place

	chunks     []*[stepsInChunk]step
	used, free place
}

// reaches reports whether any finding is at or above a number.
func (g *gathered) reaches(finding uint64) bool { return g.findings.Len() > 0 && g.highest >= finding }

func (g *gathered) at(p place) *step { return &g.chunks[p/stepsInChunk][p%stepsInChunk] }

func (g *gathered) add(finding uint64, s step) {
	p := g.free
	if p != 0 {
		g.free = g.at(p).next
	} else {
		g.used++
		if int(g.used/stepsInChunk) == len(g.chunks) {
			p, g.chunks = g.used, append(g.chunks, new([stepsInChunk]step))
		} else {
			p = g.used
		}
	}
	if g.findings.Add(finding) {
		g.highest = max(g.highest, finding)
	} else {
		s.next = g.lists[finding]
	}
	*g.at(p), g.lists[finding] = s, p
}

// take removes the highest finding. It calls fn for its steps, the last added first.
func (g *gathered) take(fn func(*step)) (finding uint64) {
	finding = g.highest
	for p := g.lists[finding]; p != 0; {
		s := g.at(p)
		fn(s)
		p, s.next, g.free = s.next, g.free, p
	}
	delete(g.lists, finding)
	g.findings.Remove(finding)
	g.highest, _ = g.findings.Prev(finding)
	return finding
}
