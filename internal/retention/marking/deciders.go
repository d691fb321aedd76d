package marking

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/counting"
)

// Step is one of the claims that have a role in a finding's count.
type Step struct {
	counting.Claim
	// HasRun is set if it has a run, or one beneath it, Keyed if it has a key, and Root if it has no parents.
	HasRun, Keyed, Root bool
}

// mostPlain returns how many old plain sightings a finding can have, and keep them all. Any of them may be the one that a later resolve
// leaves open. But more are one agent's flood, which would fill a disk or push confirmed findings out of a total.
// Many findings may be repeated at once, so each gets only a small share of a total.
func (r Rules) mostPlain() int {
	const least, most, share = 4, 128, 1024
	switch {
	case r.Former:
		return 0
	case r.Total == 0:
		return most
	}
	return int(min(max(r.Total/share, least), most))
}

// isPlain reports whether a step is an observation with nothing that tells it from its origin's others, but its date and its evidence.
func (s *Step) isPlain() bool { return s.Root && !s.HasRun && !s.Keyed && s.BuiltAt == 0 }

// isFlood reports whether over so many of a finding's steps are plain, and neither voided nor revoked.
func isFlood(steps []Step, signerTable *counting.SignerTable, most int) bool {
	for i := range steps {
		if steps[i].isPlain() && signerTable.StatusAlone(&steps[i].Claim) == counting.Stands {
			most--
		}
	}
	return most < 0
}

// Deciders calls keep for those of a finding's steps that give the same count, nodes, methods and times as they all do, whatever claims
// and records come later. All nodes choose alike. It overwrites the steps.
//
// No claim with a run is ever forgotten, since any may become the run's first report when others are withdrawn, and only that tells
// a copy from a fresh witness. Nor is one with a key, whose withdrawal would keep out a repeat, one with a BuiltAt, which may have
// the newest code that a retraction leaves, a conclusion, which stands or falls with other findings, or a resolve.
// It takes all the plain observations that are neither voided nor revoked, unless they are a flood. It then takes the ends of each stretch that one enrolment has signed, with one method, between two of its origin's retractions.
func Deciders(steps []Step, signerTable *counting.SignerTable, order counting.Order, flood bool, keep func(*Step)) {
	var retractions []counting.Claim
	var named []uint64 // the parents of those that go by their own time, which may be the earlier
	plain := steps[:0]
	for _, s := range steps {
		switch {
		case s.Role == counting.Retraction:
			retractions = append(retractions, s.Claim)
			if s.Timed && s.OwnTime < s.Clock {
				named = append(named, s.Parent)
			}
		case s.Role == counting.Borrowed && !s.Keyed:
		case !s.isPlain():
			keep(&s)
		case signerTable.StatusAlone(&s.Claim) != counting.Stands:
		case flood:
			plain = append(plain, s)
		default:
			keep(&s)
		}
	}
	slices.Sort(named)
	plain = slices.DeleteFunc(plain, func(s Step) bool {
		_, found := slices.BinarySearch(named, s.Seq) // it stays, but cannot speak for its stretch
		return found
	})
	byOrigin := func(a, b counting.Claim) int {
		if n := cmp.Or(cmp.Compare(signerTable.Origin(a.Enrolment), signerTable.Origin(b.Enrolment)), cmp.Compare(placeOf(&a), placeOf(&b))); n != 0 {
			return n
		}
		return order(&a, &b)
	}
	slices.SortFunc(retractions, byOrigin)
	for i := range plain { // it has no run, so that field can number its stretch
		stretch, _ := slices.BinarySearchFunc(retractions, plain[i].Claim, byOrigin)
		plain[i].Run = uint32(stretch)
	}
	keepEnds(plain, order, keep)
}

// placeOf orders observations and retractions, but for equal clocks. One that goes by its own time comes before the ids of that clock.
func placeOf(c *counting.Claim) uint64 {
	if c.Timed {
		return 2 * c.OwnTime
	}
	return 2*c.Clock + 1
}

// keepEnds keeps each stretch's earliest and latest, which give the finding's times, and its highest id: a later retraction that leaves any, leaves that.
// If it has a method, its lowest id stays too, which decides whether that is its origin's.
func keepEnds(steps []Step, order counting.Order, keep func(*Step)) {
	byStretch := func(a, b Step) int {
		return cmp.Or(cmp.Compare(uint64(a.Enrolment)<<32|uint64(a.Run), uint64(b.Enrolment)<<32|uint64(b.Run)), cmp.Compare(a.Method, b.Method))
	}
	isEarlier := func(a, b *Step) bool { return a.At < b.At || a.At == b.At && order(&a.Claim, &b.Claim) < 0 }
	slices.SortFunc(steps, byStretch)
	for len(steps) > 0 {
		earliest, latest, lowest, highest, n := &steps[0], &steps[0], &steps[0], &steps[0], 1
		for ; n < len(steps) && byStretch(steps[0], steps[n]) == 0; n++ {
			s := &steps[n]
			if isEarlier(s, earliest) {
				earliest = s
			}
			if isEarlier(latest, s) {
				latest = s
			}
			if order(&highest.Claim, &s.Claim) < 0 {
				highest = s
			}
			if s.Method != 0 && order(&s.Claim, &lowest.Claim) < 0 {
				lowest = s
			}
		}
		keep(earliest)
		keep(latest)
		keep(highest)
		if lowest.Method != 0 {
			keep(lowest)
		}
		steps = steps[n:]
	}
}

// keepReopeners keeps the sightings that a finding's resolves leave open, and that Deciders cannot tell by their dates.
func (m *Marking) keepReopeners(claims Claims, finding uint64, steps []Step) error {
	if !m.resolved.Contains(finding) && !slices.ContainsFunc(steps, func(s Step) bool { return s.Role == counting.Resolution }) {
		return nil
	}
	var reopeners []uint64
	horizon := 1 + slices.MaxFunc(steps, func(a, b Step) int { return cmp.Compare(a.Clock, b.Clock) }).Clock
	err := claims.Evaluate(finding, func(r *counting.Evaluation, facts counting.Facts) {
		r.WithReasons(facts, horizon, func(seq uint64) { reopeners = append(reopeners, seq) }, (*counting.Reasons).Reopeners)
	})
	for i := range steps {
		if slices.Contains(reopeners, steps[i].Seq) {
			m.reopened.Add(finding)
			m.keepStep(&steps[i])
		}
	}
	return err
}

// decide keeps the deciders among a finding's old steps. All that the others can do to an old claim is to retract it, and then it does no harm.
func (m *Marking) decide(claims Claims, finding uint64, steps []Step) (err error) {
	steps = slices.DeleteFunc(steps, func(s Step) bool { return m.far.Claims.Contains(s.Seq) })
	seqs := m.deciding[:0] // Deciders overwrites the steps
	for i := range steps {
		seqs = append(seqs, steps[i].Seq)
	}
	m.deciding = seqs
	flood := isFlood(steps, claims.SignerTable(), m.rules.mostPlain())
	news := flood && m.flooded.Add(finding)
	if slices.ContainsFunc(steps, func(s Step) bool { return (s.Role != counting.Borrowed || s.Keyed) && m.Doomed.Contains(s.Seq) }) {
		if flood {
			err = m.keepReopeners(claims, finding, steps)
		}
		Deciders(steps, claims.SignerTable(), claims.Order(&err), flood, m.keepStep)
	}
	gives, givesErr := mayGive(claims, slices.DeleteFunc(seqs, func(seq uint64) bool { return !m.Doomed.Contains(seq) }))
	if gives {
		news = news || !m.givers.exposed.Contains(finding)
		m.expose(finding)
	}
	m.givers.markAffected(finding)
	if news && m.groups.started && !m.rules.Former { // its group may have been judged without knowing that
		err = cmp.Or(err, m.groups.markAffected(claims, finding))
	}
	return cmp.Or(err, givesErr)
}

// keepJoinedReopeners is keepReopeners for members, since the resolve of one may leave open a sighting of another.
func (m *Marking) keepJoinedReopeners(claims Claims, members []uint64) error {
	var reopeners []uint64
	err := claims.EvaluateJoined(members, func(r *counting.Evaluation, facts counting.Facts) {
		r.WithReasons(facts, m.far.Horizon, func(seq uint64) { reopeners = append(reopeners, seq) }, (*counting.Reasons).Reopeners)
	})
	reopeners = slices.DeleteFunc(reopeners, m.far.Claims.Contains)
	for i := 0; i < len(members) && len(reopeners) > 0; i++ {
		m.reopened.Add(members[i])
	}
	return cmp.Or(err, m.keepAll(claims, reopeners))
}
