package protocol

import (
	"time"

	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/links"
)

// Health is health.Nodes.
func (m *Machine) Health() map[string]health.Node { return m.health.Nodes(host{m}.ready()) }

// SetNotice is health.SetNotice.
func (m *Machine) SetNotice(notice func(now time.Time) string) { m.health.SetNotice(notice) }

// Notices is health.Notices.
func (m *Machine) Notices() map[string]string { return m.health.Notices() }

// Witnesses is health.Witnesses.
func (m *Machine) Witnesses() []links.ID { return m.health.Witnesses() }

func (h host) ProcessOf(key uint64) uint64 { return h.health.ProcessOf(key) }
