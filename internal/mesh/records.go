package mesh

import (
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
)

func tallyOf(view *identity.View) manifest.TallyUpTo {
	return func(issued uint64, most int) (t manifest.Tally) {
		t.Newest, t.Count, t.Sum = view.IssuedUpTo(issued, most)
		return t
	}
}

// noteRecords reports whether it has changed n.
func noteRecords(n *manifest.Node, view *identity.View) bool {
	records, tally := n.Records, n.Tally
	n.Records, n.Tally = n.RecordsDue(view.Issued(), tallyOf(view))
	return n.Records != records || n.Tally != tally
}

// NoteRecords writes down which records the node holds, if that has changed. What the disk refuses waits for the next save.
func (m *Mesh) NoteRecords() {
	kept := m.store.Manifest()
	if noteRecords(new(kept.Record().Node), m.registry.View()) {
		_ = kept.Update(func(r *manifest.Record) { noteRecords(&r.Node, m.registry.View()) })
	}
}

// recordsCheck is the last answer of lacksRecords, which reads every record and is asked at every request.
type recordsCheck struct {
	saved *manifest.Record
	view  *identity.View
	lacks bool
}

// lacksRecords reports whether the node has lost records, and has yet to get them again or be admitted.
func (m *Mesh) lacksRecords() bool {
	saved, view, check := m.store.Manifest().Record(), m.registry.View(), m.recordsCheck.Load()
	if check == nil || check.saved != saved || check.view != view {
		check = &recordsCheck{saved, view, saved.Node.LacksRecords(view.Issued(), tallyOf(view))}
		m.recordsCheck.Store(check)
	}
	return check.lacks
}
