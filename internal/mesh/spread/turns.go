package spread

import (
	"slices"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// In a lab of over mostAtOnce nodes, the first tree's root sends its children their waves in turn. Its link, and a
// machine that runs many nodes, then have their work evenly and not all in one instant.
const mostAtOnce = 50

func (s *Spread) takesTurns() bool { return s.links.Roster().Len() > mostAtOnce }

// giveTurns gives each of the root's children a wave of its own, which starts as a copy of the common one, and spaces those evenly.
func (s *Spread) giveTurns(leads bool) {
	common := s.waves[0]
	s.waves = s.waves[:wire.Trees]
	for _, st := range s.streams {
		switch {
		case st.up || st.tree != 0:
			continue
		case !leads:
			st.wave = common
		case st.wave == common && s.takesTurns():
			st.wave = new(*common)
			st.wave.falling, st.wave.echo = slices.Clone(common.falling), slices.Clone(common.echo)
		}
		if st.wave != common {
			s.waves = append(s.waves, st.wave)
		}
	}
	own := s.waves[wire.Trees:]
	for i, w := range own {
		w.turn = maxWave * time.Duration(i+1) / time.Duration(len(own))
	}
}

// noteSecond takes a frame that has come down the second tree. If a fifth of it is blocks, the first tree is late, and for
// a while nobody waits for a turn. That costs only some blocks that come twice.
func (s *Spread) noteSecond(a *arrival) {
	st, named := a.from, len(a.frame.Before)
	if 4*len(a.frame.Keys) > named {
		st.firstLateAt = a.at
	}
	if named > 0 {
		a.span, st.namedAt = a.at-st.namedAt, a.at
	}
}

// waitsForTurn reports whether a frame of the second tree waits at each node for that node's turn in the first. So do its few
// blocks, and the first tree must then send those too: if it only named them, each wave would wait for the other.
func (s *Spread) waitsForTurn(a *arrival) bool {
	return a.span > 0 && s.takesTurns() && a.at > a.from.firstLateAt+2*idleBeat
}

// untilTurn returns how much longer than a grace the first tree has to bring the claims that the second has named.
//
// The second's root has its own turn, so this node's may come up to a wave later. But the names are in the order in which
// the claims reached the first root, over the frame's span. The place of the first that is lacking thus gives its age,
// and it is asked for when it is as old as it would be with no turns.
func (s *Spread) untilTurn(a *arrival) time.Duration {
	if !s.waitsForTurn(a) {
		return 0
	}
	named, length := a.before.entries, s.waveLength()
	lacking := len(named) - max(0, slices.IndexFunc(named, (*entry).isNamed))
	return length - min(a.span, length*(maxWave+links.Grace)/maxWave)*time.Duration(lacking)/time.Duration(len(named))
}
