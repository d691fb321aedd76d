package marking

import (
	"cmp"
	"context"
	"slices"

	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// Linking is what a marking needs to know of links.
type Linking interface {
	// EachBackedLink calls fn for every link that may hold, until it returns false.
	EachBackedLink(fn func(tally.Link) bool) error
	// LinkWitnesses returns the claims by which a link holds, if it does. The caller must not change them.
	LinkWitnesses(link uint64) ([]uint64, error)
	// EachAbout calls fn for the findings of a subject that are no links, until it returns false.
	EachAbout(subject string, fn func(finding uint64) bool) error
	// TopicOfRow returns that of a claim's subject.
	TopicOfRow(*tally.Row) (tally.Topic, error)
}

// links keeps the witnesses of each link that holds, however old, while a claim about either of its subjects stays.
// That keeps only claims of the link's own finding, so one link never keeps another.
type links struct {
	old map[uint64]tally.Link // those with an old claim, by finding
	// waiting has, by the topics of their subjects, those that would lose a witness if a subject did not come to stay.
	waiting map[tally.Topic][]uint64
	waits   seqset.Set

	// The work that is left: claims that have just been kept, and links to judge.
	kept []uint64
	due  seqset.Set
	// stays has the subjects that were looked at since the last claim was kept.
	stays map[string]bool
}

// startLinks is called once the other rules have kept all that they do.
func (m *Marking) startLinks(ctx context.Context, claims Claims) error {
	l := &m.links
	l.old, l.waiting, l.stays = map[uint64]tally.Link{}, map[tally.Topic][]uint64{}, map[string]bool{}
	err := each(ctx, claims.EachBackedLink, func(link tally.Link) error {
		if link.Finding <= m.lastOld {
			l.old[link.Finding] = link
			l.due.Add(link.Finding)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return m.finishWork(ctx, claims)
}

// greet takes a claim that came after Start.
func (l *links) greet(claims Claims, c *tally.Row) error {
	if _, isLink := l.old[c.Finding]; isLink && c.Role != counting.Bystander {
		l.due.Add(c.Finding)
	}
	return l.apply(claims, c)
}

// apply takes a claim that stays.
func (l *links) apply(claims Claims, c *tally.Row) error {
	if _, isLink := l.old[c.Finding]; isLink || !c.States() {
		return nil
	}
	clear(l.stays)
	if len(l.waiting) == 0 {
		return nil
	}
	topic, err := claims.TopicOfRow(c)
	for _, finding := range l.waiting[topic] {
		if l.waits.Contains(finding) {
			l.due.Add(finding)
		}
	}
	return err
}

func (l *links) hasWork() bool { return len(l.kept) > 0 || l.due.Len() > 0 }

// workLinks does one piece of the work that is left.
func (m *Marking) workLinks(claims Claims) error {
	l := &m.links
	if len(l.kept) > 0 {
		c, err := claims.Row(pop(&l.kept))
		if err != nil {
			return err
		}
		return l.apply(claims, &c)
	}
	link := l.old[l.due.Max()]
	l.due.Remove(link.Finding)
	doomed, err := m.doomedWitnesses(claims, link.Finding)
	if err != nil || len(doomed) == 0 {
		return err
	}
	stays, err := m.subjectStays(claims, link.Lesser)
	if err == nil && !stays {
		stays, err = m.subjectStays(claims, link.Greater)
	}
	if !stays {
		l.wait(link)
		return err
	}
	l.waits.Remove(link.Finding)
	return m.keepWitnesses(claims, link.Finding)
}

func (m *Marking) keepWitnesses(claims Claims, link uint64) error {
	doomed, err := m.doomedWitnesses(claims, link)
	for i := 0; i < len(doomed) && err == nil; i++ {
		err = m.Keep(claims, doomed[i])
	}
	return err
}

func (l *links) wait(link tally.Link) {
	if !l.waits.Add(link.Finding) {
		return
	}
	for _, subject := range []string{link.Lesser, link.Greater} {
		topic := tally.TopicOfSubject(subject)
		l.waiting[topic] = append(l.waiting[topic], link.Finding)
	}
}

// doomedWitnesses returns those of the claims by which a link holds, if it does.
func (m *Marking) doomedWitnesses(claims Claims, link uint64) (seqs []uint64, err error) {
	if !m.mayLose(link) {
		return nil, nil
	}
	seqs, err = claims.LinkWitnesses(link)
	return slices.DeleteFunc(slices.Clone(seqs), func(seq uint64) bool { return !m.Doomed.Contains(seq) }), err
}

func (m *Marking) subjectStays(claims Claims, subject string) (stays bool, err error) {
	stays, known := m.links.stays[subject]
	if known {
		return stays, nil
	}
	listErr := claims.EachAbout(subject, func(finding uint64) bool {
		err = claims.EachInFinding(finding, 0, func(c *tally.Row) bool {
			stays = !m.Doomed.Contains(c.Seq)
			return !stays
		})
		return err == nil && !stays
	})
	if err != nil || listErr != nil {
		return false, cmp.Or(err, listErr)
	}
	m.links.stays[subject] = stays
	return stays, nil
}
