package api

import (
	"context"
	"io"

	"tallowreach.example/echomem/client"
)

func (s *server) getRoster(*call, *struct{}) (roster client.Roster, _ error) {
	view := s.Registry.View()
	agents := map[string][]string{}
	for _, agent := range view.Agents() {
		if !agent.Revoked {
			agents[agent.Node] = append(agents[agent.Node], agent.Name)
		}
	}
	for _, node := range view.Nodes() {
		member := client.Member{Name: node.Name, Peer: node.Address, Host: node.Host, Version: node.Release, Agents: agents[node.Name]}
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
	return roster, nil
}

func (s *server) getRecords(*call, *struct{}) (client.Records, error) {
	return client.Records{Records: s.Registry.View().Records()}, nil
}

// addRecords needs no privilege of the caller: a record proves itself by its signature.
func (s *server) addRecords(c *call, _ *struct{}) (reply client.RecordsAdded, err error) {
	body, err := s.openBody(c, maxRecordsBytes)
	if err != nil {
		return reply, err
	}
	defer body.release()
	request, err := io.ReadAll(body)
	if err != nil {
		return reply, err
	}
	var given client.Records
	if err := decode(request, &given); err != nil {
		return reply, err
	}
	if reply.Added, err = s.Registry.Add(given.Records...); err != nil {
		return reply, err
	}
	ctx, cancel := context.WithTimeout(c, confirmDeadline)
	defer cancel()
	reply.Status = client.Local
	if s.Mesh.ConfirmRecords(ctx) {
		reply.Status = client.Stored
	}
	return reply, nil
}
