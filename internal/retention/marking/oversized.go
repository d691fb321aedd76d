package marking

import "tallowreach.example/echomem/internal/store/tally"

// oversized keeps the links of a group that is too large to be joined, while a claim about any of its subjects stays.
type oversized struct {
	// neighbours has the subjects that each may be linked to. It is made when the first such link is met.
	neighbours map[string][]string
	// stays has the answer for each subject of the groups that have been walked.
	stays map[string]bool
}

func (m *Marking) keepOversized(claims Claims, finding uint64) error {
	link, old := m.links.old[finding]
	if !old {
		return nil
	}
	if stays, err := m.groupStays(claims, link.Lesser); err != nil || !stays {
		return err
	}
	return m.keepWitnesses(claims, finding)
}

func (m *Marking) groupStays(claims Claims, subject string) (stays bool, err error) {
	o := &m.groups.oversized
	if o.neighbours == nil {
		o.neighbours, o.stays = map[string][]string{}, map[string]bool{}
		err = claims.EachBackedLink(func(l tally.Link) bool {
			o.neighbours[l.Lesser] = append(o.neighbours[l.Lesser], l.Greater)
			o.neighbours[l.Greater] = append(o.neighbours[l.Greater], l.Lesser)
			return true
		})
	}
	stays, known := o.stays[subject]
	if known || err != nil {
		return stays, err
	}
	group := []string{subject}
	o.stays[subject] = false
	for i := 0; i < len(group) && err == nil; i++ {
		for _, other := range o.neighbours[group[i]] {
			if _, met := o.stays[other]; !met {
				o.stays[other], group = false, append(group, other)
			}
		}
		if !stays {
			stays, err = m.subjectStays(claims, group[i])
		}
	}
	for _, member := range group {
		o.stays[member] = stays
	}
	return stays, err
}
