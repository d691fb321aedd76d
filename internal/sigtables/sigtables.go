// Package sigtables keeps one copy of a lab's signature tables on each host.
//
// The node that holds the lab's abstract Unix socket is the maker. It writes the tables into a file that exists only in
// memory, seals that, and hands it to each node that connects. The kernel lets nobody change or shorten a sealed file,
// and frees it when its last user exits, so there is nothing to lock, repair or clean up.
//
// No node waits for any of this. A key with no table here gets a small one from package sig at its first use.
package sigtables

import (
	"log/slog"
	"time"

	"tallowreach.example/echomem/internal/identity"
)

// refreshEvery is how often a node looks for new keys, for newer tables, and for a maker that has gone.
const refreshEvery = 20 * time.Second

// Config describes one node.
type Config struct {
	Registry *identity.Registry
	// Dir is a folder that only the node's user can write. Tables are taken from no process that cannot reach it.
	Dir string
	// Budget bounds the bytes of the tables that this node makes.
	Budget int
	Log    *slog.Logger
}
