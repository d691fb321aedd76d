package publish

import (
	"errors"
	"slices"

	"tallowreach.example/echomem/claim"
)

// A resolve lists what the store holds, and one that names a finding takes its parent from there. So a batch is stored in stages:
// up to a new resolve, which is then sealed again, as if it had been sent next. Its first sealing serves only to refuse and to charge it.

var errPostponed = errors.New("the resolve waits for the items before it")

// A postponed resolve is one that is to be sealed again.
type postponed struct {
	draft   Draft
	charged int
}

// postpone reports whether a draft that has just been sealed, or refused, is such a resolve. It stays refused until its stage.
func (s *sealer) postpone(o *Outcome, r *Draft) bool {
	if r.Kind != claim.Resolve || !s.unstored {
		return false
	}
	if errors.Is(o.Err, ErrNoSuchFinding) && s.stated[*r.Finding] != nil {
		o.block = claim.Block{Payload: []byte(r.Body)}
	} else if o.Err != nil || s.Registry.View().Level() < Version8Level {
		return false
	} else if held, err := s.Store.Held([]claim.ID{o.ID}); err == nil && held[0] != 0 {
		return false
	}
	if o.Err = s.holdMore(o.block.Size()); o.Err != nil {
		return false
	}
	s.postponed[o] = postponed{*r, o.block.Size()}
	o.Err, o.block = errPostponed, claim.Block{}
	return true
}

// holdMore adds to the size of what has been sealed, if there is memory for that.
func (s *sealer) holdMore(bytes int) error {
	if s.hold != nil {
		if err := s.hold(s.bytes + bytes); err != nil {
			return err
		}
	}
	s.bytes += bytes
	return nil
}

// stages returns the items that are not refused. Each stage begins with its postponed resolves, since one does not bear on another.
func (s *sealer) stages(refuseMissing bool) ([][]*Outcome, error) {
	items := slices.DeleteFunc(slices.Clone(s.all), func(o *Outcome) bool { return o.Err != nil && !errors.Is(o.Err, errPostponed) })
	if len(s.postponed) == 0 {
		return [][]*Outcome{items}, nil
	}
	stageOf, last := map[*Outcome]int{}, 0
	for i, o := range items {
		if i > 0 && o.Err != nil && items[i-1].Err == nil {
			last++
		}
		stageOf[o] = last
	}
	if refuseMissing {
		if err := s.keepWithParents(items, stageOf); err != nil {
			return nil, err
		}
	}
	stages := make([][]*Outcome, last+1)
	for _, o := range items {
		stages[stageOf[o]] = append(stages[stageOf[o]], o)
	}
	return stages, nil
}

// keepWithParents puts off each item that would be refused for a parent which a later stage brings.
func (s *sealer) keepWithParents(items []*Outcome, stageOf map[*Outcome]int) error {
	for _, o := range slices.SortedFunc(slices.Values(items), func(a, b *Outcome) int { return a.ID.Compare(b.ID) }) {
		c, err := s.postponed[o].draft.Claim, error(nil)
		if o.Err == nil {
			c, _, err = claim.Decode(o.block.Payload)
		}
		if err == nil {
			c.Parents, err = s.unaccepted(c.Parents)
		}
		if err != nil {
			return err
		}
		for _, parent := range c.Parents {
			stageOf[o] = max(stageOf[o], stageOf[s.earlier[parent]])
		}
	}
	return nil
}

// sealPostponed is called once the earlier stages are stored. It returns the items of a stage that are not refused.
func (s *sealer) sealPostponed(stage []*Outcome, r *Request) []*Outcome {
	s.unstored = false
	for _, o := range stage {
		p, isPostponed := s.postponed[o]
		if !isPostponed {
			continue
		}
		o.Err = s.sealInto(o, &p.draft)
		if gained := o.block.Size() - p.charged; o.Err == nil && gained > 0 {
			if o.Err = s.holdMore(gained); o.Err == nil && r.Owe != nil {
				r.Owe(gained)
			}
		}
		if o.Err != nil {
			o.block = claim.Block{}
		}
	}
	return slices.DeleteFunc(stage, func(o *Outcome) bool { return o.Err != nil })
}
