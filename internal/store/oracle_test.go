package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim"
)

// oracle answers every question about a set of accepted claims by a plain walk,
// sharing no code with the store.
type oracle struct {
	claims   []*made
	findings map[claim.FindingID]*expectedFinding
	withheld claimSet // sources
}

type claimSet map[*made]bool

type expectedFinding struct {
	Finding
	members, statements []*made
	standing            claimSet
}

func only(set claimSet, keep func(*made) bool) claimSet {
	kept := claimSet{}
	for m := range set {
		if keep(m) {
			kept[m] = true
		}
	}
	return kept
}

func byClaimID(a, b *made) int { return a.id.Compare(b.id) }

func states(m *made) bool { return m.Kind == claim.Observe || m.Kind == claim.Derive }

func rootsOf(claims ...*made) claimSet {
	seen, roots := claimSet{}, claimSet{}
	for stack := slices.Clone(claims); len(stack) > 0; {
		m := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; seen[m] {
			continue
		}
		if seen[m], stack = true, append(stack, m.parents...); m.Kind == claim.Observe {
			roots[m] = true
		}
	}
	return roots
}

func originsOf(roots claimSet) map[string]bool {
	origins := map[string]bool{}
	for root := range roots {
		if root.by.RevokedAt == 0 {
			origins[root.by.Origin] = true
		}
	}
	return origins
}

func sourceOf(m *made) *made {
	for m.Kind == claim.Relay {
		m = m.parents[0]
	}
	return m
}

func statementOf(m *made) *made {
	for !states(m) {
		m = m.parents[0]
	}
	return m
}

func findingOf(m *made) claim.FindingID { return statementOf(m).Finding() }

// walked is what a statement's roots say of it, which never changes.
type walked struct {
	own bool
	run string // the least, if one enrolment signed them all
}

func walk(m *made) walked {
	m.once.Do(func() {
		signers, least := map[*enrolment]bool{}, ""
		for root := range rootsOf(m) {
			if signers[root.by] = true; root.Run != "" {
				least = min(cmp.Or(least, root.Run), root.Run)
			}
		}
		if len(signers) == 1 {
			m.walked = walked{states(m) && signers[m.by], least}
		}
	})
	return m.walked
}

func canStand(m *made) bool { return walk(m).own }

func honoured(m *made) bool {
	return m.Kind == claim.Retract && m.by.RevokedAt == 0 && states(m.parents[0]) && m.parents[0].by.Origin == m.by.Origin
}

func voided(m *made) bool {
	for _, v := range m.by.Voids {
		if v.Since <= m.At && m.At <= v.Until {
			return true
		}
	}
	return false
}

// retraction returns the latest retraction that withdraws a statement, or nil.
func (o *oracle) retraction(m *made) (latest *made) {
	for _, r := range o.findings[findingOf(m)].members {
		if honoured(r) && r.by.Origin == m.by.Origin && byClaimID(r, cmp.Or(latest, m)) > 0 {
			latest = r
		}
	}
	return latest
}

func (o *oracle) withdrawn(m *made) bool { return states(m) && (voided(m) || o.retraction(m) != nil) }

func (o *oracle) live(m *made) bool { return canStand(m) && m.by.RevokedAt == 0 && !o.withdrawn(m) }

// original returns the live claim of the lowest id among those with a live claim's run.
func (o *oracle) original(m *made) *made {
	first := m
	for _, other := range o.findings[findingOf(m)].statements {
		if walk(m).run != "" && walk(other).run == walk(m).run && byClaimID(other, first) < 0 && o.live(other) {
			first = other
		}
	}
	return first
}

func (o *oracle) whyNot(m *made) Uncounted {
	u := Uncounted{Witness: Witness{Origin: m.by.Origin, ID: m.id}}
	switch {
	case m.by.RevokedAt != 0:
		u.Reason = "revoked"
	case voided(m):
		u.Reason = "voided"
	case o.withdrawn(m):
		u.Reason, u.By = "retracted", o.retraction(m).id
	default:
		u.Reason, u.By, u.CopyOf = "copied", o.original(m).id, o.original(m).by.Origin
	}
	return u
}

func (w *world) oracle(accepted []*made) *oracle {
	o := &oracle{accepted, map[claim.FindingID]*expectedFinding{}, claimSet{}}
	for _, m := range accepted {
		id, statement := findingOf(m), statementOf(m)
		if o.findings[id] == nil {
			o.findings[id] = &expectedFinding{Finding: Finding{ID: id, Subject: statement.Subject, Verdict: statement.Verdict}, standing: claimSet{}}
		}
		f := o.findings[id]
		f.members, f.Claims = append(f.members, m), f.Claims+1
		if m.Kind == claim.Relay {
			f.Relays++
		} else if states(m) {
			f.statements = append(f.statements, m)
		}
		if slices.Contains(w.withheld, m.id) {
			o.withheld[sourceOf(m)] = true
			f.Withheld = f.Withheld || f.Verdict == "" && states(sourceOf(m))
		}
	}
	for _, f := range o.findings {
		nodes := map[string]bool{}
		for _, m := range f.statements {
			if o.live(m) && o.original(m).by.Origin == m.by.Origin {
				f.standing[m], nodes[m.by.Node] = true, true
				f.FirstAt, f.LastAt = min(cmp.Or(f.FirstAt, m.At), m.At), max(f.LastAt, m.At)
			}
		}
		f.Count, f.Nodes, f.Cited = len(originsOf(f.standing)), len(nodes), len(originsOf(rootsOf(f.members...)))
		if f.Verdict == "" && !f.Withheld {
			f.Body = f.statements[0].Body
		}
	}
	return o
}

// resolve goes down a claim's relays and back up.
func (o *oracle) resolve(m *made) Resolved {
	var relays []*made
	source := m
	for ; source.Kind == claim.Relay; source = source.parents[0] {
		relays = append(relays, source)
	}
	f := o.findings[findingOf(m)]
	r := Resolved{
		ID: m.id, Block: m.block, Kind: m.Kind, Agent: m.by.Origin, Node: m.by.Node, Revoked: m.by.RevokedAt != 0, At: m.At,
		Parents: m.Parents, Drop: m.Drop, Source: source.id, Hops: len(relays), AssertedBy: source.by.Origin,
		ObservedAt: source.At, DerivedFrom: source.Parents, Retracted: o.withdrawn(source), Subject: f.Subject, Verdict: f.Verdict,
		Body: source.Body, Run: source.Run, Confidence: source.Confidence, Count: len(originsOf(rootsOf(m))), Finding: f.ID,
		Withheld: o.withheld[source] || f.Withheld && states(source),
	}
	for _, relay := range slices.Backward(relays) {
		if relay.Drop.Body {
			r.Body = ""
		}
		if relay.Drop.Confidence || relay.Confidence != nil {
			r.Confidence = relay.Confidence
		}
	}
	for i, e := range source.Evidence {
		if !o.withheld[source] && !slices.ContainsFunc(relays, func(r *made) bool { return r.Drop.AllEvidence || r.Drop.Evidence>>i&1 == 1 }) {
			r.Evidence = append(r.Evidence, e)
		}
	}
	if r.Withheld {
		r.Body = ""
	}
	return r
}

// matches knows the few old spellings that the world makes.
func (f *expectedFinding) matches(q FindingQuery) bool {
	spell := strings.NewReplacer("cve\u2011", "CVE-", "cve-", "CVE-", "\u2011", "-", "\u00ad", "").Replace
	lower := func(s string) string { return strings.ToLower(spell(s)) }
	named := strings.HasPrefix(f.ID.String(), q.Search) ||
		slices.ContainsFunc(f.members, func(m *made) bool { return strings.HasPrefix(m.id.String()[17:], q.Search) })
	found := len(q.Search) >= 8 && named ||
		!slices.ContainsFunc(strings.Fields(lower(q.Search)), func(word string) bool { return !strings.Contains(lower(f.Subject), word) })
	return found && spell(cmp.Or(q.Subject, f.Subject)) == spell(f.Subject) && lower(cmp.Or(q.Verdict, f.Verdict)) == lower(f.Verdict) &&
		(strings.HasPrefix(f.Subject, q.Prefix) || strings.HasPrefix(spell(f.Subject), spell(q.Prefix))) &&
		f.Count >= q.MinCount && f.Cited >= q.MinCited && f.Nodes >= q.MinNodes && f.LastAt >= q.Since
}

func sameHash(a, b claim.Evidence) bool { return len(a.SHA256) > 0 && bytes.Equal(a.SHA256, b.SHA256) }

func sameEvidence(m *made, a claim.Evidence, other *made, b claim.Evidence) bool {
	rerun := walk(m).run != "" && walk(other).run != "" && walk(m).run != walk(other).run
	return sameHash(a, b) || a.URI != "" && a.URI == b.URI && (len(a.SHA256) == 0 || len(b.SHA256) == 0) && !rerun
}

// ownEvidence counts the origins of the counted claims that were the first to give some piece.
func (o *oracle) ownEvidence(all []*made, counted claimSet) int {
	return len(originsOf(only(counted, func(m *made) bool {
		return slices.ContainsFunc(m.Evidence, func(e claim.Evidence) bool {
			first := m
			for _, other := range all {
				if byClaimID(other, first) < 0 && slices.ContainsFunc(other.Evidence, func(b claim.Evidence) bool { return sameEvidence(m, e, other, b) }) {
					first = other
				}
			}
			return first.by.Origin == m.by.Origin
		})
	})))
}

// sharers returns each witness with each URI and hash that it shares with another.
func (o *oracle) sharers(f *expectedFinding) map[string]bool {
	counted, found := originsOf(f.standing), map[string]bool{}
	claims := slices.DeleteFunc(slices.Clone(f.statements), func(m *made) bool { return !canStand(m) || !counted[m.by.Origin] || o.withheld[m] })
	for _, m := range claims {
		for _, other := range claims {
			for _, a := range m.Evidence {
				for _, b := range other.Evidence {
					if m.by.Origin == other.by.Origin || !sameEvidence(m, a, other, b) {
						continue
					}
					if sameHash(a, b) {
						found[fmt.Sprintf("%s  %x", m.by.Origin, a.SHA256)] = true
					}
					if a.URI != "" && a.URI == b.URI {
						found[fmt.Sprintf("%s %s ", m.by.Origin, a.URI)] = true
					}
				}
			}
		}
	}
	return found
}

func (o *oracle) kin(f *expectedFinding) (rivals, similar map[claim.FindingID]Finding) {
	rivals, similar = map[claim.FindingID]Finding{}, map[claim.FindingID]Finding{}
	for id, other := range o.findings {
		a, b := claim.NormalSubject(f.Subject), claim.NormalSubject(other.Subject)
		alike := claim.NormalVerdict(f.Verdict) == claim.NormalVerdict(other.Verdict) && f.Body == other.Body && !f.Withheld && !other.Withheld
		if id != f.ID && alike && strings.EqualFold(a, b) {
			similar[id] = other.Finding
		} else if id != f.ID && a == b {
			rivals[id] = other.Finding
		}
	}
	return rivals, similar
}

// lastWord returns a witness's latest standing claim in a finding or in its rivals that have a verdict.
func (o *oracle) lastWord(origin string, f *expectedFinding, rivals map[claim.FindingID]Finding) (last *made) {
	for id, other := range o.findings {
		for m := range other.standing {
			if (id == f.ID || rivals[id].Verdict != "") && m.by.Origin == origin && (last == nil || byClaimID(m, last) > 0) {
				last = m
			}
		}
	}
	return last
}
