package mesh

import (
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/mesh/health"
)

// Health returns how each node of the roster is, by name.
func (m *Mesh) Health() (nodes map[string]health.Node) {
	m.input(func(time.Duration) { nodes = m.machine.Health() })
	return nodes
}

// SetNotice names what gives the few bytes that this node keeps telling all others. That must not block.
func (m *Mesh) SetNotice(notice func(now time.Time) string) {
	m.input(func(time.Duration) { m.machine.SetNotice(notice) })
}

// Notices returns, by name, those of the other nodes that are not silent.
func (m *Mesh) Notices() (notices map[string]string) {
	m.input(func(time.Duration) { notices = m.machine.Notices() })
	return notices
}

// watchVitals samples the machine until the mesh stops.
func (m *Mesh) watchVitals(dataDir string) {
	probe := disk.NewProbe(dataDir)
	defer probe.Close()
	m.vitals.Run(m.ctx, health.Sensors{Write: probe.Write, Longest: disk.Longest, Congested: func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.congested()
	}})
}

// slow is called by the machine, so mu is held.
func (m *Mesh) slow() string {
	return m.vitals.Review(m.congested())
}

// congested reports whether the network holds up this node's links to most of its peers. It takes two to tell, since
// one slow link may be its other end's. mu must be held.
func (m *Mesh) congested() bool {
	peers, held := 0, 0
	for _, id := range m.machine.Witnesses() {
		if c := m.conns[id]; c != nil {
			peers++
			if isHeldUp(c.socket.TCPConn) {
				held++
			}
		}
	}
	return held >= 2 && 2*held > peers
}
