package notify

import (
	"crypto/rand"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

const (
	formatName    = "echomem-watch"
	formatVersion = 1
	// mostSetAside is how many of the latest reports that were set aside are kept.
	mostSetAside = 1000
)

// A memory is all that a pager remembers, and the first line of its file. Pagers of 0.5.0 read it too. They find no place of theirs in it, nor it in theirs.
type memory struct {
	Format    string    `json:"format"`
	Version   int       `json:"version"`
	Selection selection `json:"selection"`
	// Name sets this file's keys apart from those of every other.
	Name string `json:"name,omitempty"`
	// SkipBefore is the first start of a pager from now, until it has learnt what stood then.
	SkipBefore time.Time `json:"skip_before,omitzero"`
	// Doubted holds the findings that may have stood then, and have yet to be reported.
	Doubted map[string]bool `json:"doubted,omitempty"`
	// Standing holds the findings that were reported, and not since as fallen, by id.
	Standing map[string]known `json:"standing"`
	Resume   place            `json:"resume,omitzero"`
	// Falls keeps a node that is behind from undoing one.
	Falls falls `json:"recent_falls,omitempty"`
	// Reports counts the reports that were begun.
	Reports uint64 `json:"reports"`
	// Unsure is a report that was begun, and may not have been delivered.
	Unsure *Report `json:"unsure,omitempty"`
	// SetAside holds, for the operator, the reports that the receiver would not take. The oldest is first.
	SetAside []Report `json:"set_aside,omitempty"`

	// joinedTo has, for each member of a remembered group, the findings of Standing that have it in theirs.
	joinedTo map[string][]string
}

// A place is an event id at which the node's watch agrees with Standing, but for some findings.
type place struct {
	EventID string          `json:"event_id,omitempty"`
	Ask     map[string]bool `json:"ask,omitempty"`
}

// selection is the part of a pager's settings that decides which findings stand.
type selection struct {
	MinCount   int    `json:"min_count,omitzero"`
	MinCited   int    `json:"min_cited,omitzero"`
	MinNodes   int    `json:"min_nodes,omitzero"`
	MinMethods int    `json:"min_methods,omitzero"`
	Verdict    string `json:"verdict,omitempty"`
	Prefix     string `json:"prefix,omitempty"`
	Open       bool   `json:"open,omitzero"`
	Joined     bool   `json:"joined,omitzero"`
	Links      bool   `json:"links,omitzero"`
	If         string `json:"if,omitempty"`
}

// known is what is remembered of a finding that stands. It is enough to report its fall, even if the node no longer has it.
type known struct {
	Subject string `json:"subject"`
	Verdict string `json:"verdict,omitempty"`
	// Count, Resolves and ResolvedAt are those that the selection goes by.
	Count      int       `json:"count"`
	Resolves   int       `json:"resolves,omitzero"`
	ResolvedAt time.Time `json:"resolved_at,omitzero"`
	// Group has its members, if it is joined with any, and the pager goes by groups.
	Group []string `json:"group,omitempty"`
	// Sightings has some claims that kept it open, and Steps is its version's when those were asked for.
	Sightings []string `json:"sightings,omitempty"`
	Steps     int      `json:"steps,omitzero"`
	// LastAt is the time of its latest sighting, if it was reported without them, as by 0.5.0.
	LastAt time.Time `json:"last_at,omitzero"`
}

// An entry is a later line of the file. One that begins no report says that none is under way.
type entry struct {
	Begin     *Report  `json:"begin,omitempty"`
	Sightings []string `json:"sightings,omitempty"` // of the finding that Begin reports
	// SetAside says that the report which was under way was not delivered, and will not be.
	SetAside bool `json:"set_aside,omitzero"`
	// Notes replaces some of Standing, and Resume the place.
	Notes  map[string]known `json:"notes,omitempty"`
	Resume *place           `json:"resume,omitempty"`
}

func newMemory(s selection) memory {
	return memory{
		Format: formatName, Version: formatVersion, Selection: s, Name: "-" + rand.Text(),
		Standing: map[string]known{}, joinedTo: map[string][]string{},
	}
}

func selectionOf(t client.Threshold, c client.Condition) selection {
	return selection{t.MinCount, t.MinCited, t.MinNodes, t.MinMethods, t.Verdict, t.Prefix, t.Open, t.Joined, t.Links, c.String()}
}

// groupOf returns the findings that count as one with a finding, and that one.
func (s selection) groupOf(f client.Finding) []string {
	if s.Joined && f.Group != nil {
		return f.Members()
	}
	return []string{f.ID}
}

func (s selection) knownOf(e client.WatchEvent, sightings []string) known {
	f := e.Finding
	is := known{Subject: f.Subject, Verdict: f.Verdict, Sightings: sightings, Steps: e.Version.Steps}
	if s.Joined {
		is.Group, f = f.Members(), f.Joined()
	}
	is.Count, is.Resolves, is.ResolvedAt = client.Threshold{Open: s.Open}.CountOf(f), f.Resolves, f.ResolvedAt
	return is
}

func (k known) sameResolves(other known) bool {
	return k.Resolves == other.Resolves && k.ResolvedAt.Equal(other.ResolvedAt)
}

func (k known) equal(other known) bool {
	return k.Count == other.Count && k.sameResolves(other) && k.Steps == other.Steps &&
		slices.Equal(k.Group, other.Group) && slices.Equal(k.Sightings, other.Sightings)
}

func (m *memory) apply(e entry) {
	if e.SetAside && m.Unsure != nil {
		m.SetAside = append(m.SetAside[max(len(m.SetAside)+1-mostSetAside, 0):], *m.Unsure)
	}
	if m.Unsure = e.Begin; e.Begin != nil {
		m.Reports = e.Begin.Number
		m.rememberEvent(e.Begin.WatchEvent, e.Sightings)
		m.Falls.note(e.Begin.WatchEvent)
		m.doubtPlace(e.Begin.ID)
	}
	for id, is := range e.Notes {
		m.remember(id, is)
		m.doubtPlace(id)
	}
	if e.Resume != nil {
		m.Resume = *e.Resume
	}
}

// doubtPlace is for a finding whose memory has changed since the place was saved. Another node may know that place, and not the change.
func (m *memory) doubtPlace(id string) {
	if m.Resume.EventID == "" {
		return
	} else if m.Resume.Ask == nil {
		m.Resume.Ask = map[string]bool{}
	}
	m.Resume.Ask[id] = true
}

func (m *memory) rememberEvent(e client.WatchEvent, sightings []string) {
	delete(m.Doubted, e.ID)
	if e.Fell {
		m.forget(e.ID)
		return
	}
	is := m.Selection.knownOf(e, sightings)
	if m.Selection.Open && len(sightings) == 0 {
		is.LastAt = e.Joined().LastAt
	}
	m.remember(e.ID, is)
}

func (m *memory) remember(id string, is known) {
	m.forget(id)
	m.Standing[id] = is
	for _, member := range is.Group {
		m.joinedTo[member] = append(m.joinedTo[member], id)
	}
}

func (m *memory) forget(id string) {
	for _, member := range m.Standing[id].Group {
		m.joinedTo[member] = slices.DeleteFunc(m.joinedTo[member], func(other string) bool { return other == id })
		if len(m.joinedTo[member]) == 0 {
			delete(m.joinedTo, member)
		}
	}
	delete(m.Standing, id)
}

// concernedBy returns the findings of Standing that are among some, or were joined with one of them.
func (m *memory) concernedBy(ids []string) (concerned []string) {
	for _, id := range ids {
		if _, reported := m.Standing[id]; reported {
			concerned = append(concerned, id)
		}
		concerned = append(concerned, m.joinedTo[id]...)
	}
	slices.Sort(concerned)
	return slices.Compact(concerned)
}
