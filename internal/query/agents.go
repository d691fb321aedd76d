package query

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/internal/store/tally"
)

// AgentStats is how much an origin has signed, in all and within tally.RecentWindow.
type AgentStats struct {
	Origin                    string
	Claims, Bytes             uint64
	RecentClaims, RecentBytes uint64
}

// RecentSpan returns how far back the recent figures of AgentStats go.
func (q *Queries) RecentSpan() time.Duration { return q.meter.Window(time.Now()) }

// Agents lists every origin that has signed an accepted claim, busiest first.
func (q *Queries) Agents() (agents []AgentStats, err error) {
	err = q.Source.Read(func(p tally.Pinned) error {
		all, recent := q.meter.Read(time.Now())
		signerTable, places := &p.State.SignerTable, map[uint32]int{}
		for enrolment := range uint32(min(len(all), signerTable.Len())) {
			origin := signerTable.Origin(enrolment)
			if origin == enrolment {
				places[origin] = len(agents)
				agents = append(agents, AgentStats{Origin: signerTable.Name(origin)})
			}
			a := &agents[places[origin]]
			a.Claims, a.Bytes = a.Claims+all[enrolment].Claims, a.Bytes+all[enrolment].Bytes
			a.RecentClaims, a.RecentBytes = a.RecentClaims+recent[enrolment].Claims, a.RecentBytes+recent[enrolment].Bytes
		}
		return nil
	})
	slices.SortFunc(agents, func(a, b AgentStats) int {
		return cmp.Or(cmp.Compare(b.RecentBytes, a.RecentBytes), cmp.Compare(b.Bytes, a.Bytes), strings.Compare(a.Origin, b.Origin))
	})
	return agents, err
}
