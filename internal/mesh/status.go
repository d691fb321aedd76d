package mesh

import "time"

// Local is the store.IngestOptions.Tag of claims published on this node. They go to a neighbour at once.
var Local any = localTag{}

type localTag struct{}

// Status is what a node knows of its place in the lab.
type Status struct {
	// Ready is false while the node is catching up.
	Ready bool
	// Connected counts the nodes in this node's tree, itself included, out of the Roster.
	Connected, Roster int
	// SyncedAt is when this node was last level with its tree. It is zero until then.
	SyncedAt time.Time
	// Lag is the time since SyncedAt, or since the start while that is zero.
	Lag time.Duration
	// BytesSent and BytesReceived are measured at the peer sockets, TLS included.
	BytesSent, BytesReceived uint64
	// Uplink names the node above this one. It is empty at the top of a tree.
	Uplink   string
	Children int
	// LinkChanges counts the uplinks that this node has taken.
	LinkChanges uint64
	// Repaired counts the blocks that reconciliation has fetched.
	Repaired uint64
}
