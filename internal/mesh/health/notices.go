package health

import "time"

// A notice is some bytes that a node's API has for the others'. It travels in the node's report, and the mesh does not read it.
const maxNotice = 8 << 10

// Every node hears every notice, so the nodes that have one share so many bytes a second. The rest of a report is about reportBytes.
const noticeBudget, reportBytes = 64 << 10, 64

// nextNotice returns what this node's report should carry, which is the last notice until its share of the budget has paid for that.
func (t *Table) nextNotice() string {
	last, sharing := t.own.Notice, 0
	if t.notice == nil {
		return last
	}
	next := t.notice(t.config.Clocks.Dating())
	if next == last {
		return last
	}
	for _, e := range t.reports {
		sharing += min(len(e.Notice), 1)
	}
	if t.links.Now() < t.noticedAt+time.Duration((len(last)+reportBytes)*sharing)*time.Second/noticeBudget {
		return last
	}
	t.noticedAt = t.links.Now()
	return next
}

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
