package marking

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// oversized keeps the links of a group that is too large to be joined, while a claim about any of its subjects stays.
// Without them the rest might be few enough to join. It walks the links that may hold, since a retraction takes none of those away.
type oversized struct {
	// known has the subjects of the groups that have been walked.
	known map[string]*linkedSubject
	// changed is the work that is left: findings that may be about one of those, or are links of such a group.
	changed seqset.Set
	// frozen is set while the former rules go by their first answers, which is until the first Follow.
	frozen bool
}

type linkedSubject struct {
	links []tally.Link
	// stays is set once a claim is known to stay, about it or about a subject that links connect with it.
	stays bool
}

// workOversized walks each group in which something has changed, once.
func (m *Marking) workOversized(claims Claims) error {
	o := &m.groups.oversized
	var due []string
	for finding := range o.changed.From(0) {
		subjects, err := claims.SubjectsOf(finding)
		if err != nil {
			return err
		}
		isLink := len(subjects) > 1
		for _, subject := range subjects {
			known := o.known[subject]
			if known != nil && (o.frozen || known.stays && !isLink) {
				continue
			}
			if tooLarge, err := claims.Oversized(subject); err != nil {
				return err
			} else if tooLarge || known != nil {
				delete(o.known, subject)
				due = append(due, subject)
			}
		}
	}
	met := map[string]bool{}
	for _, subject := range due {
		if err := m.keepOversized(claims, subject, met); err != nil {
			return err
		}
	}
	o.changed = seqset.Set{}
	return nil
}

// keepOversized judges a subject's group, unless that has been met.
func (m *Marking) keepOversized(claims Claims, subject string, met map[string]bool) error {
	group, err := m.walkFrom(claims, subject, met)
	if err != nil || !slices.ContainsFunc(group, func(s *linkedSubject) bool { return s.stays }) {
		return err
	}
	for _, s := range group {
		s.stays = true
		for _, link := range s.links {
			if err := m.keepIfOversized(claims, link); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *Marking) keepIfOversized(claims Claims, link tally.Link) error {
	doomed, err := m.doomedWitnesses(claims, link.Finding)
	if err != nil || len(doomed) == 0 {
		return err
	}
	if tooLarge, err := claims.Oversized(link.Lesser); err != nil || !tooLarge {
		return err
	}
	return m.keepAll(claims, doomed)
}

// walkFrom returns the subjects that links connect with one, but for those that were met already.
func (m *Marking) walkFrom(claims Claims, first string, met map[string]bool) (group []*linkedSubject, _ error) {
	for stack := []string{first}; len(stack) > 0; {
		subject := pop(&stack)
		if met[subject] {
			continue
		}
		s, err := m.linkedSubject(claims, subject)
		if err != nil {
			return nil, err
		}
		met[subject], group = true, append(group, s)
		for _, link := range s.links {
			stack = append(stack, link.Other(subject))
		}
	}
	return group, nil
}

func (m *Marking) linkedSubject(claims Claims, subject string) (s *linkedSubject, err error) {
	o := &m.groups.oversized
	if s = o.known[subject]; s != nil {
		return s, nil
	}
	s = new(linkedSubject)
	s.stays, err = m.subjectStays(claims, subject)
	listErr := claims.EachLink(subject, true, func(link tally.Link) bool {
		s.links = append(s.links, link)
		return true
	})
	o.known[subject] = s
	return s, cmp.Or(err, listErr)
}
