package identity

// The lab is its permanent nodes. An ephemeral node holds and verifies every claim, but has no vote, and its disk is no
// copy. Its bundle is a slot, which one machine after another may fill.

// EphemeralLevel is the feature level from which a lab may have them. An earlier release would count their disks.
const EphemeralLevel = 3

// EnrolEphemeral is EnrolNodeAt for an ephemeral node.
func (a *Authority) EnrolEphemeral(name, hostPort string) (*NodeKey, error) {
	return a.enrolNode(statement{Name: name, Address: hostPort, Ephemeral: true})
}

// Ephemeral reports whether the key is an ephemeral node's.
func (k *NodeKey) Ephemeral() bool { return k.enrolment.Ephemeral }

// Permanent is Roster without the ephemeral nodes.
func (v *View) Permanent() []Node { return v.permanent }
