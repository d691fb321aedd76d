package explain

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/query"
)

// Joined says why a group has its count.
type Joined struct {
	Testimony []query.Resolved // one for each of the first counted origins
	Uncounted []Uncounted
	Changed   []Changed
	Shared    []query.SharedEvidence
	// OwnEvidence is nil if the group is too large for all its evidence to be compared. Shared is then among Testimony alone.
	OwnEvidence *int
}

// since is who has seen a finding or a group since its latest resolve, by origin, and that resolve. It is zero if there is none.
type since struct {
	seen     map[uint32]uint64
	resolve  uint64
	resolved bool
}

func sinceOf(v *query.View, d *query.StepCache, r *query.Evaluation) (s since, err error) {
	if i := r.Before(v.Head.Claims).Resolve; i != counting.None {
		s.resolve, s.resolved = d.Claims[i].Seq, true
	}
	s.seen = r.SeenSince(v.Order(&err))
	return s, err
}

// hearSince fills in Resolve and SeenSince.
func (e *Explanation) hearSince(v *query.View, s since, limit int) error {
	if s.resolved {
		resolve, err := v.Resolve(s.resolve)
		if err != nil {
			return err
		}
		e.Resolve = &resolve
	}
	var again Explanation
	err := again.hear(v, s.seen, limit, v.StatementOf)
	if len(s.seen) > 0 {
		e.SeenSince, e.More = again.Testimony, e.More || len(again.Testimony) < len(s.seen)
	}
	return err
}

// hearGroup fills in Joined, from one evaluation of all the members' claims.
func (e *Explanation) hearGroup(v *query.View, finding uint64, limit int) (s since, err error) {
	var group Explanation
	var witnesses, methods map[uint32]uint64
	weighed := false
	err = v.Joining().WithEvaluation(&e.Finding, finding, func(d *query.StepCache, r *query.Evaluation) (err error) {
		statuses := r.AllStatuses()
		witnesses, methods = r.Witnesses(), r.LaterMethods()
		s, err = sinceOf(v, d, r)
		err = cmp.Or(err, group.findUncounted(v, d, statuses, limit, causeIn(v, d, r, statuses)))
		if weighed = !d.Folded(); err != nil || !weighed {
			return err
		}
		return group.weigh(d.Weighing(v, r.Len(), r.Settled(), v.SignerTable), finding, statuses, func(i int) bool { return statuses[i] == counting.Stands }, limit)
	})
	if err == nil {
		err = cmp.Or(group.hear(v, witnesses, limit, v.StatementOf), group.hearMethods(v, methods))
	}
	if err == nil && !weighed {
		err = group.weighTestimony(v, witnesses, limit)
	}
	if err == nil {
		err = group.findChangedInGroup(v, &e.Finding, finding, limit)
	}
	e.Joined = &Joined{Testimony: group.Testimony, Uncounted: group.Uncounted, Changed: group.Changed, Shared: group.Shared}
	if weighed {
		e.Joined.OwnEvidence = &group.OwnEvidence
	}
	e.More = e.More || group.More || !weighed || len(group.Testimony) < len(witnesses)
	return s, err
}

// weighTestimony fills in what the quoted claims share.
func (e *Explanation) weighTestimony(v *query.View, witnesses map[uint32]uint64, limit int) (err error) {
	var seqs []uint64
	for _, origin := range query.ByName(v, witnesses)[:len(e.Testimony)] {
		seqs = append(seqs, witnesses[origin])
	}
	slices.Sort(seqs)
	d := new(query.StepCache)
	for _, seq := range seqs {
		row, err := v.Index.Row(seq)
		if err = cmp.Or(err, d.Add(v, &row)); err != nil {
			return err
		}
	}
	e.Shared, _, err = d.Weighing(v, len(d.Claims), 0, v.SignerTable).SharedEvidence(limit, func(int) bool { return true })
	return err
}

// mostLookedUp bounds the claims of a bug that are looked up beside those that are quoted, and the claims that are read about each and in all.
const mostLookedUp, mostConcerning = 128, 1024

// findConcerning fills in Concerning.
func (e *Explanation) findConcerning(v *query.View, limit int) (err error) {
	concern, listed, room := v.Concern(), map[claim.FindingID]bool{}, mostLookedUp
	concern.Partial = len(e.Members) < len(e.Finding.Members())
	for _, f := range slices.Concat([]query.Finding{e.Finding}, e.Members, e.Rivals, e.JoinedRivals) {
		if isNote := f.Verdict == "" && f.Body != e.Finding.Body; err != nil || listed[f.ID] || isNote {
			continue
		}
		// All of a finding's claims or none, since each node has its own order of them.
		if listed[f.ID] = true; f.Claims <= room {
			room, err = room-f.Claims, concern.AddFinding(f.ID, mostConcerning)
		} else {
			concern.Partial, err = true, concern.Add(f.ID.AsAbout(), mostConcerning)
		}
	}
	if concern.Partial {
		err = cmp.Or(err, e.addQuoted(concern))
	}
	seqs, found := concern.Seqs(), strongest{limit: limit}
	e.ConcerningPartial = concern.Partial || len(seqs) > mostConcerning
	for i := 0; i < min(len(seqs), mostConcerning) && err == nil; i++ {
		var f query.Finding
		var lives bool
		if f, lives, err = concerning(v, concern, seqs[i], listed); lives {
			listed[f.ID] = true
			found.add(f)
		}
		err = cmp.Or(err, v.Pace(i))
	}
	e.Concerning, e.More = found.list, e.More || found.cut != nil
	return err
}

// addQuoted looks up the witnesses' claims, which are those that a reader would name.
func (e *Explanation) addQuoted(concern *query.Concern) (err error) {
	quoted := [][]query.Resolved{e.Testimony, e.SeenSince}
	if e.Joined != nil {
		quoted = append(quoted, e.Joined.Testimony)
	}
	for _, claims := range quoted {
		for i := 0; i < min(len(claims), mostLookedUp) && err == nil; i++ {
			err = concern.Add(claims[i].ID, mostConcerning)
		}
	}
	return err
}

// concerning returns the finding of a claim that is about the bug, unless the claim is withdrawn or the finding is listed.
func concerning(v *query.View, concern *query.Concern, seq uint64, listed map[claim.FindingID]bool) (f query.Finding, lives bool, err error) {
	c, err := v.StatementOf(seq)
	if err != nil || listed[c.Finding] || !concern.Holds(c.About) {
		return f, false, err
	}
	if c, err = v.Resolve(seq); err != nil || c.Revoked || c.Retracted {
		return f, false, err
	}
	return wholeFinding(v, c.Finding)
}
