package httpapi

import (
	"encoding/json"
	"fmt"
	"os"
)

// Agent is one agent of a cluster.json.
type Agent struct {
	Name  string `json:"name"`
	Token string `json:"token"`
}

// Node is one node of a cluster.json.
type Node struct {
	Name   string  `json:"name"`
	Dir    string  `json:"dir"`
	API    string  `json:"api"`
	Peer   string  `json:"peer"`
	Agents []Agent `json:"agents"`
}

// As returns a client that calls the node as its i'th agent.
func (n Node) As(i int) Client { return Client{Base: n.API, Token: n.Agents[i].Token} }

// LoadCluster reads the nodes of a cluster.json.
func LoadCluster(path string) ([]Node, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var cluster struct {
		Nodes []Node `json:"nodes"`
	}
	if err := json.Unmarshal(data, &cluster); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(cluster.Nodes) == 0 {
		return nil, fmt.Errorf("%s lists no nodes", path)
	}
	for _, node := range cluster.Nodes {
		if len(node.Agents) == 0 {
			return nil, fmt.Errorf("%s: node %s has no agent to call it as", path, node.Name)
		}
	}
	return cluster.Nodes, nil
}
