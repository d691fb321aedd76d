package query

import (
	"cmp"
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/cache"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/tally"
)

// Joining says which findings are joined among the claims below a seq, under a signer table. It is good for as long as its View.
type Joining struct {
	v           *View
	end         uint64
	signerTable *counting.SignerTable
	replay      bool
	joints      cache.Map[statementIn, *joint]
}

// Joining is JoiningAt for the view's own snapshot.
func (v *View) Joining() *Joining { return v.JoiningAt(v.Head.Claims, v.SignerTable) }

// JoiningAt takes a signer table that AsOf gave. It orders a group's members as a list did then, so a later drop does not reorder them.
func (v *View) JoiningAt(end uint64, signerTable *counting.SignerTable) *Joining {
	return v.joining(end, signerTable, false)
}

// ReplayAt is JoiningAt for a watch. It orders a group's members by their held claims below the seq, so in one view only such a claim reorders them.
func (v *View) ReplayAt(end uint64, signerTable *counting.SignerTable) *Joining {
	return v.joining(end, signerTable, end < v.Head.Claims)
}

func (v *View) joining(end uint64, signerTable *counting.SignerTable, replay bool) *Joining {
	const mostKept = 3 // a watch compares before, after and now
	j := &Joining{v: v, end: end, signerTable: signerTable, replay: replay}
	same := func(kept *Joining) bool {
		return kept.end == end && kept.signerTable == signerTable && kept.replay == replay
	}
	if i := slices.IndexFunc(v.joinings, same); i >= 0 {
		j = v.joinings[i]
		v.joinings = slices.Delete(v.joinings, i, i+1)
	}
	v.joinings = slices.Insert(v.joinings[:min(len(v.joinings), mostKept-1)], 0, j)
	return j
}

// Linked reports whether a finding's subject may have a link that holds, now or at an earlier seq.
func (v *View) Linked(finding uint64) (bool, error) {
	if !v.Index.AnyBackedLink() {
		return false, nil
	}
	h, err := v.Index.Head(finding)
	if err != nil || v.WasDropped(h.Representative) {
		return false, err
	}
	topic, err := v.Index.TopicOf(finding, &h)
	if err != nil {
		return false, err
	}
	return v.Index.HasBackedLink(topic)
}

// stage returns a finding as it was, and whether it had any claims.
func (j *Joining) stage(finding uint64) (s Stage, lives bool, err error) {
	if finding >= j.end {
		return s, false, nil
	}
	s, err = j.v.StageBefore(finding, j.end)
	return s, err == nil && !s.Dead, err
}

// Holds reports whether a link does.
func (j *Joining) Holds(link uint64) (holds bool, err error) {
	s, lives, err := j.stage(link)
	if !lives {
		return false, err
	}
	var f Finding
	if summed, err := j.v.Summed(&f, &s, j.signerTable); err != nil || summed && f.Nodes > 1 {
		return err == nil, err
	}
	err = j.v.WithEvaluation(&s, j.signerTable, func(_ *StepCache, r *Evaluation) error {
		holds = r.Holds()
		return nil
	})
	return holds, err
}

// backed reports whether two enrolments or a curator have stated a link in claims that are held, whatever they have withdrawn since.
func (j *Joining) backed(link uint64) (bool, error) {
	s, lives, err := j.stage(link)
	if !lives {
		return false, err
	} else if !s.Head.Thinned() {
		enrolment, one := s.Own.Only()
		return s.Own.Size > 1 || one && j.signerTable.Curator(enrolment), nil
	}
	var staters lineage.Set
	backed := false
	err = j.v.Index.EachInFinding(link, 0, func(r *tally.Row) bool {
		if r.Role == counting.Own && r.Seq < j.end {
			staters.Add(r.Signer)
			backed = staters.Len() > 1 || j.signerTable.Curator(r.Signer)
		}
		return !backed && r.Seq < j.end
	})
	return backed, err
}

// Connected is some subjects, and the links that connect them. It never changes.
type Connected struct {
	Subjects []string
	Links    []uint64
	// TooMany says that the walk passed its limit, and has only some of them.
	TooMany bool
}

// GroupOf returns the subjects that holding links connect with one, and that one.
func (j *Joining) GroupOf(subject string) (*Connected, error) {
	if !j.v.Index.AnyBackedLink() {
		return &Connected{Subjects: []string{subject}}, nil
	}
	return j.connected(subject, counting.MostJoined, j.Holds)
}

// connected walks the links that pass a test, up to so many subjects. Each test has its own limit, by which its walks are kept.
func (j *Joining) connected(subject string, most int, passes func(link uint64) (bool, error)) (_ *Connected, err error) {
	v := j.v
	key := walkKey{dropped: v.Dropped, edition: v.Tally.Edition, applied: j.signerTable.Applied(), most: most, subject: subject}
	if key.settled, err = v.Index.LinksSettled(j.end); err != nil {
		return nil, err
	}
	if kept := v.groups.get(key); kept != nil {
		return kept, nil
	}
	c, places := &Connected{Subjects: []string{subject}}, map[string]int{subject: 0}
	for i := 0; i < len(c.Subjects) && !c.TooMany; i++ {
		listErr := v.Index.EachLink(c.Subjects[i], true, func(l tally.Link) bool {
			other := l.Other(c.Subjects[i])
			place, known := places[other]
			if known && place < i { // it was tested from that end
				return true
			}
			var connects bool
			if connects, err = passes(l.Finding); connects {
				c.Links = append(c.Links, l.Finding)
			}
			if connects && !known {
				places[other], c.Subjects = len(c.Subjects), append(c.Subjects, other)
			}
			c.TooMany = len(c.Subjects) > most
			return err == nil && !c.TooMany
		})
		if err = cmp.Or(err, listErr); err != nil {
			return nil, err
		}
	}
	v.groups.put(key, c)
	return c, nil
}

// walkKey is all that a walk from a subject depends on.
type walkKey struct {
	settled, dropped, edition, applied uint64
	most                               int
	subject                            string
}

// groups keeps the latest walks, each under all its subjects. No claim but a link's makes one stale.
type groups struct {
	mu    sync.Mutex
	kept  map[walkKey]*Connected
	bytes int
}

const mostGroupBytes = 8 << 20

func (g *groups) get(key walkKey) *Connected {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.kept[key]
}

func (g *groups) put(key walkKey, c *Connected) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.kept == nil || g.bytes > mostGroupBytes {
		g.kept, g.bytes = map[walkKey]*Connected{}, 0
	}
	for _, key.subject = range c.Subjects {
		g.kept[key] = c
		g.bytes += 160 + 2*len(key.subject)
	}
	g.bytes += 8 * len(c.Links)
}
