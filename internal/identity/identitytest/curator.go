package identitytest

import "tallowreach.example/echomem/internal/identity"

// AddCurator is AddAgent for one whose word alone joins two subjects.
func (l *Lab) AddCurator(name, node string) *identity.AgentKey {
	l.t.Helper()
	return l.addAgent(l.Authority.EnrolCurator, name, node)
}
