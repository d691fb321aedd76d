package main

import (
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

// The node goes on answering plain reads for some seconds after its peers have stopped.
func TestMCPMakesFreshReads(t *testing.T) {
	t.Parallel()
	_, nodes := startMCPCluster(t, 3)
	ann := connectAgent(t, nodes[0], 0)
	ann.call("observe", sighting("v", object{"uri": "ann/log"}), "Count 1")
	ann.call("search", object{"fresh": true}, "Count 1")
	ann.refused("search", object{"fresh": true, "stale": true}, "not both")
	must(t, cluster.StopAll(nodes[1:]))
	ann.refused("search", object{"fresh": true})
}
