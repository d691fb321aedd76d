package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/internal/mesh/links"
)

// Kind says what a warning is about.
type Kind int

// The kinds of warning.
const (
	Clock Kind = iota
	Duplicate
	Unreachable
	Version
	Certificate
	Zones
	Absent
	kinds
)

func (k Kind) String() string {
	return [...]string{"clock", "duplicate", "unreachable", "version", "certificate", "zones", "silent"}[k]
}

// Warnings holds the text of each Kind, or nothing. A value that has been handed out does not change.
type Warnings [kinds]string

// List returns the texts that there are. It is never nil.
func (w *Warnings) List() []string {
	return slices.DeleteFunc(slices.Clone(w[:]), func(text string) bool { return text == "" })
}

// ofNode returns those that a report carries. It leaves out those that only say which peers are away: every node sees that for
// itself, and in an outage all would send it to all.
func (w *Warnings) ofNode() []string {
	own := *w
	own[Unreachable], own[Absent] = "", ""
	return own.List()
}

// Warnings returns this node's, as of the last Advance.
func (t *Table) Warnings() *Warnings { return t.warnings }

// review brings the warnings up to date. Each is logged as it begins and as it ends, however its words change between.
func (t *Table) review() {
	next := Warnings{
		Clock: t.config.Clocks.Warning(), Duplicate: t.duplicate.other.warning(t.links.Roster().Self.Ephemeral), Absent: t.absentWarning(),
		Unreachable: t.dials.warning(t.links), Version: versions(t.links.Strangers()), Zones: t.zonesWarning(),
	}
	if t.config.Certificate != nil {
		next[Certificate] = t.config.Certificate(t.config.Clocks.Dating())
	}
	for kind, was := range t.warnings {
		if next[kind] = clip(next[kind]); was == "" && next[kind] != "" {
			t.links.Log.Warn(next[kind], "warning", Kind(kind))
		} else if was != "" && next[kind] == "" {
			t.links.Log.Info("a warning has ended", "kind", Kind(kind))
		}
	}
	if next != *t.warnings {
		t.warnings = new(next)
	}
}

func versions(strangers []links.Stranger) string {
	var texts []string
	for _, s := range strangers {
		texts = append(texts, s.String())
	}
	return some(texts, 2, "; ")
}

// some joins the first few of a list, and counts the rest.
func some(items []string, most int, between string) string {
	if len(items) > most {
		items = append(items[:most:most], fmt.Sprintf("and %d more", len(items)-most))
	}
	return strings.Join(items, between)
}

// patience is how long an address is given to answer before it is blamed: a lab's nodes never start all at once.
const patience = 3 * time.Second

// dials is which peers have not answered since the node was last ready.
type dials struct {
	since time.Duration // 0 while it is ready
	// failed holds the cause of each one's last dial, by name.
	failed map[string]string
}

func (d *dials) follow(t *links.Table, ready bool) {
	if ready {
		*d = dials{}
		return
	}
	if d.since == 0 {
		*d = dials{t.Now(), map[string]string{}}
	}
	for _, l := range t.All() {
		if l.Dialled() && l.Connected() {
			delete(d.failed, l.Peer().Name)
		} else if l.Dialled() && l.Closed() && l.Peer().Name != t.Name {
			d.failed[l.Peer().Name] = l.Cause()
		}
	}
}

func (d *dials) warning(t *links.Table) string {
	if t.Now() < d.since+patience {
		return ""
	}
	var silent []string
	for _, name := range slices.Sorted(maps.Keys(d.failed)) {
		if peer, _ := t.Roster().View.Node(name); !peer.Ephemeral && t.Roster().RankOf(peer) < t.Roster().Len() {
			cause := d.failed[name]
			silent = append(silent, fmt.Sprintf("%s at %s (%s)", name, peer.Address, strings.TrimSpace(cause[strings.LastIndex(cause, ":")+1:])))
		}
	}
	if len(silent) == 0 {
		return ""
	}
	return "this node is catching up, and these addresses do not answer: " + some(silent, 5, ", ") +
		"; bring them back, or `echomem retire` any that is gone for good"
}
