package cluster

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// readyPatience is how long an enrolment waits for a node that is catching up.
const readyPatience = 15 * time.Second

// Admin changes the membership and policies of a running lab. It signs where it runs and
// sends only signed records to a node, so no node sees the authority's key.
type Admin struct {
	authority *identity.Authority
	node      *client.Client
}

// Change describes a finished change.
type Change struct {
	// Status is "stored" once a peer has the change too, and otherwise "local".
	Status client.ClaimStatus `json:"status"`
	// Nodes are the bundles that EnrolNodes wrote.
	Nodes []Node `json:"nodes,omitempty"`
	// Reach is what the node covered before EnrolNodes. Afterwards it lacks each replaced node, until the new bundle runs.
	Reach client.View `json:"-"`
	// Agent and KeyFile are what EnrolAgent made.
	Agent   *Agent `json:"agent,omitempty"`
	KeyFile string `json:"key_file,omitempty"`
	// Misdated is what a void found beside its span.
	Misdated client.Misdated `json:"misdated,omitzero"`
	// Loosened is set if a policy keeps more than the last that the node knew.
	Loosened bool `json:"-"`
	// Withheld is the claim that Withhold hid.
	Withheld string `json:"withheld,omitempty"`
	// Retired are the nodes that Retire took off the roster.
	Retired []string `json:"retired,omitempty"`
	// Warning is what the operator must know of the change.
	Warning string `json:"warning,omitempty"`
	// FeatureLevel is the lab's, after Finalize.
	FeatureLevel int `json:"feature_level,omitzero"`
}

// NewAdmin returns an Admin that signs with the key in authorityFile and talks to node.
func NewAdmin(authorityFile string, node *client.Client) (*Admin, error) {
	authority, err := identity.ReadAuthority(authorityFile)
	if err != nil {
		return nil, err
	}
	return &Admin{authority, node}, nil
}

// EnrolNodes enrols members with their agents, and writes a bundle for each
// under dir. A new name joins the roster when its node first runs. Names in use are
// refused unless replace is set: their old keys then end, and revoked agents are refused.
func (a *Admin) EnrolNodes(ctx context.Context, members []Member, dir string, replace bool, sites Sites) (Change, error) {
	registry, err := a.recordsToEnrol(ctx, replace)
	if err != nil {
		return Change{}, err
	}
	caller, err := a.node.Status(ctx)
	if err != nil {
		return Change{}, err
	}
	check := checkUnused
	if replace {
		check = checkNoneRevoked
	}
	if err := check(registry.View(), members); err != nil {
		return Change{}, err
	}
	bundles, records, err := newBundles(a.authority, members, registry.View())
	if err != nil {
		return Change{}, err
	}
	said, warning, err := a.enrolSites(registry.View(), bundles, sites)
	if err != nil {
		return Change{}, err
	}
	records = append(said, records...)
	if _, err := registry.Add(records...); err != nil {
		return Change{}, err
	}
	if err := writeBundles(dir, bundles, registry, identity.BundledFile); err != nil {
		return Change{}, err
	}
	change, err := a.sendEndingWith(ctx, records, endingToken(bundles, caller.Node, caller.Agent))
	if err != nil {
		return Change{}, fmt.Errorf("the bundles in %s will announce themselves when they run, but the node did not take all of their enrolments: %w", dir, err)
	}
	change.Reach, change.Warning = caller.View, warning
	for _, b := range bundles {
		change.Nodes = append(change.Nodes, b.describe(dir))
	}
	return change, nil
}

// EnrolAgent enrols an agent on a node, and writes its key file into dir. A
// name in use is refused unless replace is set, which moves the agent or
// changes its key: the old token ends, and the name stays one origin. It keeps its rights.
func (a *Admin) EnrolAgent(ctx context.Context, name, nodeName, dir string, replace bool) (Change, error) {
	return a.EnrolWith(ctx, Rights{}, name, nodeName, dir, replace)
}

// Rights says what an agent may do. Where a field is nil, the name keeps what it had.
type Rights struct{ ReadOnly, Curator *bool }

// EnrolWith is EnrolAgent with a change of rights.
func (a *Admin) EnrolWith(ctx context.Context, rights Rights, name, nodeName, dir string, replace bool) (Change, error) {
	registry, err := a.recordsToEnrol(ctx, replace)
	if err != nil {
		return Change{}, err
	}
	view := registry.View()
	if n, ok := view.Node(nodeName); !ok || n.Revoked || n.Retired {
		return Change{}, fmt.Errorf("the lab has no working node named %q; `echomem roster` lists them", nodeName)
	}
	if !replace {
		if err := checkAgentUnused(view, name); err != nil {
			return Change{}, err
		}
	}
	key, err := rights.enrol(a.authority, view, name, nodeName)
	if err != nil {
		return Change{}, err
	}
	path := filepath.Join(dir, name+identity.KeySuffix)
	if old, err := identity.ReadAgentKey(path); err != nil || old.Name() != name {
		if err := checkAbsent(path); err != nil {
			return Change{}, err
		}
	}
	if err := writeFile(path, key.File()); err != nil {
		return Change{}, err
	}
	change, err := a.send(ctx, key.Record())
	if err != nil {
		return Change{}, fmt.Errorf("%s will take effect once it is on %s, but the node did not take its enrolment: %w", path, nodeName, err)
	}
	change.Agent, change.KeyFile = &Agent{Name: name, Token: key.Token, ReadOnly: key.ReadOnly(), Curator: key.Curator()}, path
	return change, nil
}

// RevokeAgent takes every observation so far of an agent out of every count, and ends its token.
func (a *Admin) RevokeAgent(ctx context.Context, name string) (Change, error) {
	if err := a.checkAgent(ctx, name); err != nil {
		return Change{}, err
	}
	return a.issue(ctx, a.authority.RevokeAgent, name)
}

// checkAgent refuses a name that is not enrolled.
func (a *Admin) checkAgent(ctx context.Context, name string) error {
	registry, err := a.records(ctx)
	if err != nil {
		return err
	}
	if _, ok := registry.View().Agent(name); !ok {
		return fmt.Errorf("the node knows no agent named %q; `echomem roster` lists them", name)
	}
	return nil
}

// RevokeNode shuts a node out, and revokes the enrolments of the agents that it has held.
func (a *Admin) RevokeNode(ctx context.Context, name string) (Change, error) {
	status, err := a.node.Status(ctx)
	if err != nil {
		return Change{}, err
	}
	if status.Node == name {
		return Change{}, fmt.Errorf("%s cannot be trusted to spread its own revocation; point ECHOMEM_API at another node", name)
	}
	return a.endNodes(ctx, a.authority.RevokeNode, func(*identity.View, []string) error { return nil }, name)
}

// Retire takes nodes off the roster. No count changes.
func (a *Admin) Retire(ctx context.Context, names ...string) (Change, error) {
	change, err := a.endNodes(ctx, a.authority.Retire, checkPermanentStays, names...)
	change.Retired = names
	return change, err
}

func (a *Admin) endNodes(ctx context.Context, sign func(string) ([]byte, error), check func(*identity.View, []string) error, names ...string) (Change, error) {
	registry, err := a.records(ctx)
	if err != nil {
		return Change{}, err
	}
	if err := check(registry.View(), names); err != nil {
		return Change{}, err
	}
	records := make([][]byte, len(names))
	for i, name := range names {
		if _, ok := registry.View().Node(name); !ok {
			return Change{}, fmt.Errorf("the node knows no node named %q; `echomem roster` lists them", name)
		}
		if records[i], err = sign(name); err != nil {
			return Change{}, err
		}
	}
	change, err := a.send(ctx, records...)
	warnings := []string{zonesWithout(registry.View(), names), bundlesWithout(registry.View(), names)}
	change.Warning = strings.Join(slices.DeleteFunc(warnings, func(w string) bool { return w == "" }), "; ")
	return change, err
}

func (a *Admin) issue(ctx context.Context, sign func(string) ([]byte, error), name string) (Change, error) {
	record, err := sign(name)
	if err != nil {
		return Change{}, err
	}
	return a.send(ctx, record)
}

// records fetches and verifies the node's records, and has the authority follow them.
func (a *Admin) records(ctx context.Context) (*identity.Registry, error) {
	records, err := a.node.Records(ctx)
	if err != nil {
		return nil, err
	}
	registry := identity.NewRegistry(a.authority.Public())
	if _, err := registry.Add(records...); err != nil {
		return nil, fmt.Errorf("this authority key does not fit the lab at %s: %w", a.node.API(), err)
	}
	status, err := a.node.Status(ctx)
	if err != nil {
		return nil, err
	}
	a.authority.Follow(registry.View())
	a.authority.EnrolBeside(registry.View(), status.Node)
	return registry, nil
}

// recordsToEnrol needs a ready node only to tell that names are free. A lab may have none until its nodes are replaced.
func (a *Admin) recordsToEnrol(ctx context.Context, replace bool) (*identity.Registry, error) {
	if replace {
		return a.records(ctx)
	}
	return a.currentRecords(ctx)
}

// currentRecords is records from a ready node. One that is catching up might
// call a name free that is in use, or miss a change of release.
func (a *Admin) currentRecords(ctx context.Context) (*identity.Registry, error) {
	for deadline := time.Now().Add(readyPatience); ; time.Sleep(pollEvery) {
		status, err := a.node.Status(ctx)
		switch {
		case err != nil:
			return nil, err
		case status.State == client.Ready:
			return a.records(ctx)
		case time.Now().After(deadline):
			return nil, fmt.Errorf("%s is still catching up (%s), so it may not know the latest records; wait, or ask another node", status.Node, status.Reason)
		}
	}
}

// send hands records to the node. With none, it only asks whether a peer has all of the node's.
func (a *Admin) send(ctx context.Context, records ...[]byte) (Change, error) {
	if len(records) == 0 {
		added, err := a.node.AddRecords(ctx)
		return Change{Status: added.Status}, err
	}
	added, err := a.node.AddAllRecords(ctx, records)
	if err != nil {
		return Change{}, err
	}
	return Change{Status: added.Status}, nil
}

// sendEndingWith is send for records of which some, the last, end the caller's token, and perhaps its node's links.
// Those go in a call of their own, once the node has had its chance to pass the others on.
func (a *Admin) sendEndingWith(ctx context.Context, records, last [][]byte) (Change, error) {
	change, err := a.send(ctx, slices.DeleteFunc(records, func(record []byte) bool {
		return slices.ContainsFunc(last, func(other []byte) bool { return bytes.Equal(record, other) })
	})...)
	if err != nil || len(last) == 0 {
		return change, err
	}
	return a.send(ctx, last...)
}

func checkUnused(view *identity.View, members []Member) error {
	holders := map[string]string{}
	for _, n := range view.Permanent() {
		holders[normalAddress(n.Address)] = n.Name
	}
	for _, m := range members {
		if n, ok := view.Node(m.Name); n.Retired && !n.Revoked {
			return fmt.Errorf("node %s is retired, and its disk can still hand over what it alone holds; choose another name, "+
				"or end that with --replace", m.Name)
		} else if ok && !n.Revoked {
			return fmt.Errorf("node %s is enrolled already; --replace gives it a new key and ends the old one", m.Name)
		}
		if holder, ok := holders[normalAddress(m.Peer)]; ok {
			return fmt.Errorf("node %s is at %s; retire it first, or choose another address", holder, m.Peer)
		}
		for _, name := range m.Agents {
			if err := checkAgentUnused(view, name); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkNoneRevoked keeps an old list of members from undoing a revocation. A revoked node may come back with its agents.
func checkNoneRevoked(view *identity.View, members []Member) error {
	var revoked []string
	for _, m := range members {
		for _, name := range m.Agents {
			agent, _ := view.Agent(name)
			if holder, _ := view.Node(agent.Node); agent.Revoked && !holder.Revoked {
				revoked = append(revoked, name)
			}
		}
	}
	if len(revoked) > 0 {
		return fmt.Errorf("nothing was enrolled, since new keys would bring back these revoked agents: %s. "+
			"Leave them out; `echomem enrol agent` brings one back on purpose", strings.Join(revoked, ", "))
	}
	return nil
}

func checkAgentUnused(view *identity.View, name string) error {
	if agent, ok := view.Agent(name); ok && !agent.Revoked {
		return fmt.Errorf("agent %s is enrolled already, on %s; --replace moves it or changes its key, and ends its old token", name, agent.Node)
	}
	return nil
}
