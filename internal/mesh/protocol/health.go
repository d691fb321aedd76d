package protocol

import (
	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/mesh/links"
)

// Health is health.Nodes.
func (m *Machine) Health() map[string]health.Node { return m.health.Nodes(host{m}.ready()) }

// Witnesses is health.Witnesses.
func (m *Machine) Witnesses() []links.ID { return m.health.Witnesses() }
