package api

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/copies"
	"tallowreach.example/echomem/internal/mesh/health"
	"tallowreach.example/echomem/internal/publish"
)

type rosterParams struct {
	Health bool `query:"health" doc:"Give each node's health too, and put the unwell first."`
}

func (s *server) getRoster(_ *call, params *rosterParams) (roster client.Roster, _ error) {
	view := s.Registry.View()
	agents := map[string][]string{}
	for _, agent := range view.Agents() {
		if !agent.Revoked {
			agents[agent.Node] = append(agents[agent.Node], agent.Name)
		}
	}
	members := map[string]identity.Node{}
	for _, node := range view.Roster() {
		members[node.Name] = node
	}
	for _, node := range view.Nodes() {
		if placed, on := members[node.Name]; on && !placed.Retired { // a new key may have only its old one's address
			node = placed
		}
		member := client.Member{Name: node.Name, Peer: node.Address, Host: node.Host, Zone: node.Zone, Ephemeral: node.Ephemeral, Version: node.Release, FeatureLevel: node.Level, Agents: agents[node.Name]}
		list := &roster.OffRoster
		switch {
		case node.Revoked:
			member.State = "revoked"
		case node.Retired:
			member.State = "retired"
		case node.Address == "":
			member.State = "unannounced"
		default:
			member.State, list = "member", &roster.Nodes
		}
		*list = append(*list, member)
	}
	if params.Health {
		addHealth(roster.Nodes, s.Mesh.Health())
	}
	return roster, nil
}

// addHealth fills in the members' health, and sorts them: the worst first, and the well with warnings before the rest.
func addHealth(members []client.Member, nodes map[string]health.Node) {
	now := time.Now().UTC()
	for i := range members {
		m := &members[i]
		n, known := nodes[m.Name]
		if !known { // it has joined this moment, or the mesh has stopped
			n.State = health.CatchingUp
		}
		m.Health, m.Why, m.DiskFull, m.Warnings = client.NodeHealth(n.State.String()), n.Why, n.Full, n.Warnings
		m.FeatureLevel = n.SureLevel(m.FeatureLevel)
		if n.RefilledAt != 0 {
			m.RefilledAt = new(time.UnixMicro(int64(n.RefilledAt)).UTC())
		}
		if n.Seen {
			m.SeenAt = new(now.Add(-n.Age).Truncate(time.Millisecond))
		}
	}
	concern := func(m client.Member) int {
		if m.Ephemeral && m.Health == client.Silent { // an empty slot comes last
			return -1
		}
		return int(nodes[m.Name].State)
	}
	slices.SortStableFunc(members, func(a, b client.Member) int {
		return cmp.Or(cmp.Compare(concern(b), concern(a)), len(b.Warnings)-len(a.Warnings))
	})
}

func (s *server) getRecords(*call, *struct{}) (client.Records, error) {
	return client.Records{Records: s.Registry.View().Records()}, nil
}

// addRecords needs no privilege of the caller: a record proves itself by its signature.
// withJSON decodes a whole body of at most so many bytes, and keeps its share of memory while use runs.
func withJSON[I, O any](s *server, c *call, most int64, use func(*call, I) (O, error)) (reply O, err error) {
	body, err := s.limits.openBody(c, most, 3) // in pieces, joined, and decoded
	if err != nil {
		return reply, err
	}
	defer body.release()
	request, err := io.ReadAll(body)
	if err != nil {
		return reply, err
	}
	var given I
	if err := decode(request, &given); err != nil {
		return reply, err
	}
	return use(c, given)
}

func (s *server) addRecords(c *call, _ *struct{}) (client.RecordsAdded, error) {
	return withJSON(s, c, maxRecordsBytes, s.takeRecords)
}

func (s *server) takeRecords(c *call, given client.Records) (reply client.RecordsAdded, err error) {
	// A restore brings many records at once, and must take the lab's history as it was.
	if len(given.Records) == 1 && s.Registry.EndsVerdictUnawares(given.Records[0]) {
		return reply, invalid("records", "the lab keeps the sightings with the verdict %q, and this policy would let them expire, "+
			"since the command that signed it knows of no --keep-verdict; run `retain` with this node's release", s.Registry.Policy().KeepVerdict)
	}
	if reply.Added, err = s.Registry.AddOrForget(given.Records...); err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(c, publish.ConfirmDeadline)
	defer cancel()
	switch s.Mesh.ConfirmRecords(ctx) {
	case copies.Safe:
		reply.Status = client.Stored
	case copies.OneDisk:
		reply.Status = client.Local
	case copies.Unkept:
		err = refuse(client.ProblemUnkept, "%v", publish.ErrUnkept)
	}
	return reply, err
}
