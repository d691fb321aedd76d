package mcp

import (
	"context"
	"fmt"
	"time"

	"tallowreach.example/echomem/client"
)

const healthDescription = `Say which of the lab's nodes are silent, slow or catching up, or have a warning. Use it when an answer covers only part of the lab, to tell whoever runs you which machines are missing.`

type healthAnswer struct {
	Nodes  int          `json:"nodes"`
	States states       `json:"states"`
	Unwell []unwellNode `json:"unwell" jsonschema:"The worst of the nodes that are not ok, or have a warning."`
	More   int          `json:"more,omitzero" jsonschema:"How many more of those there are. The command echomem roster --health lists all."`
}

type states struct {
	OK         int `json:"ok"`
	Slow       int `json:"slow"`
	CatchingUp int `json:"catching_up"`
	Silent     int `json:"silent"`
}

type unwellNode struct {
	Name      string `json:"name"`
	Health    string `json:"health"`
	SeenAt    string `json:"seen_at,omitempty"`
	Untrusted struct {
		Why      string   `json:"why,omitempty"`
		Warnings []string `json:"warnings,omitempty"`
	} `json:"untrusted" jsonschema:"What that node says of itself."`
}

func (s *server) health(ctx context.Context, _ struct{}) (out healthAnswer, err error) {
	roster, err := s.node.RosterHealth(ctx)
	roster.Nodes = roster.Filled()
	counts, unwell := map[client.NodeHealth]int{}, []client.Member{}
	for _, member := range roster.Nodes {
		counts[member.Health]++
		if member.Health != client.OK || len(member.Warnings) > 0 {
			unwell = append(unwell, member)
		}
	}
	out.Nodes = len(roster.Nodes)
	out.States = states{counts[client.OK], counts[client.Slow], counts[client.Behind], counts[client.Silent]}
	return fit(detailed, func(x extent) healthAnswer {
		out.Unwell, out.More = showFirst(unwell, x.claims, showUnwell), max(0, len(unwell)-x.claims)
		return out
	}), err
}

func showUnwell(m client.Member) unwellNode {
	n := unwellNode{Name: m.Name, Health: string(m.Health)}
	n.Untrusted.Why, n.Untrusted.Warnings = m.Why, m.Warnings
	if m.SeenAt != nil {
		n.SeenAt = m.SeenAt.Format(time.RFC3339)
	}
	return n
}

func (a healthAnswer) headline() string {
	return fmt.Sprintf("Of %d nodes, %d are ok, %d slow, %d catching up and %d silent.", a.Nodes, a.States.OK, a.States.Slow, a.States.CatchingUp, a.States.Silent)
}
