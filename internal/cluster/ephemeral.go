package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/identity"
)

// enrolNode makes a member's key. A name that was ephemeral stays so.
func enrolNode(authority *identity.Authority, m *Member, before identity.Node) (*identity.NodeKey, error) {
	m.Ephemeral = m.Ephemeral || before.Ephemeral
	switch {
	case !m.Ephemeral && m.Peer == "":
		return nil, fmt.Errorf("node %s needs an address, since it is not ephemeral", m.Name)
	case !m.Ephemeral:
		return authority.EnrolNodeAt(m.Name, m.Peer)
	case before.Name != "" && !before.Ephemeral:
		return nil, fmt.Errorf("node %s is permanent, and its disk may hold what no other does; drain and retire it, and give the ephemeral node another name", m.Name)
	}
	return authority.EnrolEphemeral(m.Name, m.Peer)
}

// checkPermanentStays refuses to retire nodes if that leaves ephemeral ones with nowhere to keep their claims.
func checkPermanentStays(view *identity.View, names []string) error {
	stays := func(n identity.Node) bool { return !n.Retired && !slices.Contains(names, n.Name) }
	keeps := func(n identity.Node) bool { return stays(n) && !n.Joining }
	goes := func(n identity.Node) bool { return slices.Contains(names, n.Name) }
	needs := func(n identity.Node) bool { return stays(n) && n.Ephemeral }
	if slices.ContainsFunc(view.Permanent(), goes) && !slices.ContainsFunc(view.Permanent(), keeps) && slices.ContainsFunc(view.Roster(), needs) {
		return errors.New("that would leave no permanent node, and the ephemeral ones could neither read nor publish; enrol and start another first")
	}
	return nil
}

// bundlesWithout warns of the ephemeral bundles that can no longer find the lab once some nodes have left.
func bundlesWithout(view *identity.View, names []string) string {
	stranded := view.StrandedWithout(names)
	if len(stranded) == 0 {
		return ""
	}
	return "the bundles of these ephemeral nodes know no permanent node that is left, so a new machine could not find the lab: " +
		strings.Join(stranded, ", ") + "; make each again with `echomem enrol node NAME --replace`"
}
