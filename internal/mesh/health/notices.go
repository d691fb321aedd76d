package health

import "time"

// A notice is some bytes that a node's API has for the others'. It travels in the node's report, and the mesh does not read it.
const maxNotice = 8 << 10

// SetNotice names what gives this node's notice. That is called at each review, and must not block.
func (t *Table) SetNotice(notice func(now time.Time) string) { t.notice = notice }

// Notices returns, by name, those of the other nodes that are not silent.
func (t *Table) Notices() map[string]string {
	r, notices := t.links.Roster(), map[string]string{}
	for rank, key := range r.Keys {
		heard, _ := t.config.Clocks.Heard(rank)
		if notice := t.reports[key].Notice; notice != "" && rank != r.Rank && heard > 0 && t.links.Now()-heard <= silentAfter {
			notices[r.Nodes[rank].Name] = notice
		}
	}
	return notices
}
