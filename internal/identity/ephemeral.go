package identity

import (
	"math"
	"slices"
)

// The lab is its permanent nodes. An ephemeral node holds and verifies every claim, but has no vote, and its disk is no
// copy. Its bundle is a slot, which one machine after another may fill.

// EnrolEphemeral is EnrolNodeAt for an ephemeral node.
func (a *Authority) EnrolEphemeral(name, hostPort string) (*NodeKey, error) {
	return a.enrolNode(statement{Name: name, Address: hostPort, Ephemeral: true})
}

// Ephemeral reports whether the key is an ephemeral node's.
func (k *NodeKey) Ephemeral() bool { return k.enrolment.Ephemeral }

// Permanent is Roster without the ephemeral nodes.
func (v *View) Permanent() []Node { return v.permanent }

// StrandedWithout names the ephemeral nodes whose bundles would know no permanent one, if some left. A bundle knows those enrolled by its day.
func (v *View) StrandedWithout(leaving []string) (names []string) {
	stays := map[string]bool{}
	for _, n := range v.permanent {
		stays[n.Name] = !n.Retired && !slices.Contains(leaving, n.Name)
	}
	oldest := uint64(math.MaxUint64)
	for _, r := range v.records {
		if r.Kind == nodeEnrolment && stays[r.Name] {
			oldest = min(oldest, r.Issued)
		}
	}
	for _, n := range v.Nodes() {
		if n.Ephemeral && !n.Retired && !n.Revoked && !slices.Contains(leaving, n.Name) && v.nodes[n.Name].Issued < oldest {
			names = append(names, n.Name)
		}
	}
	return names
}
