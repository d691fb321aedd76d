package api

import (
	"net/http"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/query"
)

type agentsParams struct {
	Limit int `query:"limit" minimum:"1" doc:"List only so many of the busiest."`
}

type revokeParams struct {
	Agent string `query:"agent"`
	Node  string `query:"node" doc:"In place of agent."`
}

func (s *server) routeAgents() {
	answer(s, route{id: "list-agents", method: http.MethodGet, path: "/v1/agents", summary: "List what each agent has published, busiest first"}, inTurn(s, s.listAgents))
	dryRun(s, "void", "Say which findings a void would lower", s.previewVoid)
	dryRun(s, "retain", "Say what a policy of retention would let go", s.previewRetain)
	dryRun(s, "revoke", "Say which findings a revocation would lower", s.previewRevoke)
}

// listAgents ends with the agents that have published nothing.
func (s *server) listAgents(_ *call, params *agentsParams) (client.Agents, error) {
	view := s.Registry.View()
	stats, err := s.Queries.Agents()
	if err != nil {
		return client.Agents{}, err
	}
	busy := make(map[string]bool, len(stats))
	for _, a := range stats {
		busy[a.Origin] = true
	}
	for _, a := range view.Agents() {
		if !busy[a.Name] {
			stats = append(stats, query.AgentStats{Origin: a.Name})
		}
	}
	list := client.Agents{RecentSeconds: int(s.Queries.RecentSpan().Seconds())}
	if list.More = params.Limit > 0 && len(stats) > params.Limit; list.More {
		stats = stats[:params.Limit]
	}
	list.Agents = mapped(stats, func(a query.AgentStats) client.AgentUsage {
		enrolled, _ := view.Agent(a.Origin)
		return client.AgentUsage{
			Name: a.Origin, Node: enrolled.Node, Revoked: enrolled.Revoked, ReadOnly: enrolled.ReadOnly, Curator: enrolled.Curator,
			Claims: a.Claims, Bytes: a.Bytes, RecentClaims: a.RecentClaims, RecentBytes: a.RecentBytes,
		}
	})
	return list, nil
}

func notEnrolled(field, name string) error {
	return refuseField(client.ProblemNotFound, field, "none is enrolled as %.100q", name)
}

func (s *server) previewRevoke(j *job, params *revokeParams) (none client.Falls, _ error) {
	view := s.Registry.View()
	if (params.Agent == "") == (params.Node == "") {
		return none, invalid("agent", "or node is required, but not both")
	}
	if params.Node != "" {
		if _, known := view.Node(params.Node); !known {
			return none, notEnrolled("node", params.Node)
		}
		return s.preview(j, view.IfNodeRevoked(params.Node))
	}
	if _, known := view.Agent(params.Agent); !known {
		return none, notEnrolled("agent", params.Agent)
	}
	return s.preview(j, view.IfAgentRevoked(params.Agent))
}

func (s *server) preview(j *job, after *identity.View) (client.Falls, error) {
	found, err := s.Queries.Preview(j, after, client.MaxLimit, j.report)
	falls := mapped(found.Findings, func(f query.Fall) client.Fall {
		return client.Fall{Finding: findingOf(f.Finding), CountAfter: f.CountAfter}
	})
	return client.Falls{Claims: found.Claims, Total: found.Total, Findings: falls, Raised: found.Raised, View: j.view()}, err
}
