package mesh

// ended says why no peer will talk to this node, if that is so.
func (m *Mesh) ended() string {
	switch view := m.registry.View(); {
	case view.Admits(m.self.Enrolment()):
		return ""
	case view.NodeOf(m.self.Enrolment()).Revoked:
		return "its key has been revoked"
	}
	return "its key has been replaced; copy its new bundle over its folder, keep data/, and restart it"
}
