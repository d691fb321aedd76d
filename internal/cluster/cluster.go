// Package cluster makes nodes' folders, for a new lab or a running one, and
// runs many nodes as processes on one machine.
package cluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// The content of a cluster's folder, beside one folder for each node under NodesDir.
const (
	AuthorityFile = "authority.key"
	ManifestFile  = "cluster.json"
	NodesDir      = "nodes"

	manifestVersion = 1
)

// Cluster is the content of ManifestFile: the founders of a lab.
type Cluster struct {
	// Dir is the cluster's folder.
	Dir     string `json:"-"`
	Version int    `json:"version"`
	Nodes   []Node `json:"nodes"`
}

// Node says where a node is and how its agents call it.
type Node struct {
	Name string `json:"name"`
	// Dir is relative to the cluster's folder.
	Dir    string  `json:"dir"`
	API    string  `json:"api"`
	Peer   string  `json:"peer"`
	Agents []Agent `json:"agents"`
	// Ephemeral is set if its folder is a slot for one machine after another.
	Ephemeral bool `json:"ephemeral,omitzero"`
}

// Agent is an agent's name and its secret.
type Agent struct {
	Name     string `json:"name"`
	Token    string `json:"token"`
	ReadOnly bool   `json:"read_only,omitzero"`
	Curator  bool   `json:"curator,omitzero"`
}

// Load reads the cluster in dir. Without one, the error matches fs.ErrNotExist.
func Load(dir string) (*Cluster, error) {
	path := filepath.Join(dir, ManifestFile)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Dir: dir}
	if err := json.Unmarshal(content, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.Version != manifestVersion {
		return nil, fmt.Errorf("%s: version %d is unknown", path, c.Version)
	}
	return c, nil
}

// NodeDir returns the path of a node's folder.
func (c *Cluster) NodeDir(n Node) string { return filepath.Join(c.Dir, n.Dir) }

// Host returns the host at which peers dial the node.
func (n Node) Host() string {
	host, _, _ := net.SplitHostPort(n.Peer)
	return host
}

// Client returns a client that calls the node as its agent of that index.
func (n Node) Client(agent int, options ...client.Option) *client.Client {
	return client.New(n.API, n.Agents[agent].Token, options...)
}

// Local returns the nodes whose host is an address of this machine.
func (c *Cluster) Local() []Node {
	local := map[string]bool{}
	return c.where(func(host string) bool {
		if _, known := local[host]; !known {
			local[host] = canListenOn(host)
		}
		return local[host]
	})
}

// OnHost returns the nodes that were dealt to a host.
func (c *Cluster) OnHost(host string) []Node {
	return c.where(func(h string) bool { return identity.NormalHost(h) == identity.NormalHost(host) })
}

func (c *Cluster) where(keep func(host string) bool) []Node {
	var nodes []Node
	for _, n := range c.Nodes {
		if keep(n.Host()) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func isLoopback(host string) bool { return net.ParseIP(identity.NormalHost(host)).IsLoopback() }

// normalAddress gives the spellings of one HOST:PORT the same text.
func normalAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(identity.NormalHost(host), strings.TrimLeft(port, "0"))
}
