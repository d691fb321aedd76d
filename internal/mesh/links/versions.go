package links

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// Stranger is a peer that speaks no version of the protocol that this node does.
type Stranger struct {
	Name string
	// Release is as the peer gave it. It is empty before version 4.
	Release         string
	Lowest, Highest uint8
	metAt           time.Duration
}

// String names the peer and both nodes' versions, for an operator.
func (s Stranger) String() string {
	release := fmt.Sprintf("release %.40q", s.Release)
	if s.Release == "" {
		release = "release 0.2.0 or older"
	}
	return fmt.Sprintf("%s runs %s, which speaks %s of the peer protocol; this node speaks %s, so they cannot link",
		s.Name, release, versions(s.Lowest, s.Highest), versions(wire.LowestVersion, wire.HighestVersion))
}

func versions(lowest, highest uint8) string {
	if lowest == highest {
		return fmt.Sprint("version ", lowest)
	}
	return fmt.Sprint("versions ", lowest, " to ", highest)
}

// negotiate settles l's version, and reports whether there is one. If not, it drops l.
func (t *Table) negotiate(l *Link, hello *wire.Hello) bool {
	if l.version = min(hello.Highest, wire.HighestVersion); l.version >= max(hello.Lowest, wire.LowestVersion) {
		delete(t.strangers, l.peer.Name)
		return true
	}
	s := Stranger{l.peer.Name, hello.Release, hello.Lowest, hello.Highest, t.now}
	t.strangers[s.Name] = s
	t.Drop(l, s.String())
	return false
}

// Strangers returns, by name, those that have been met in the last minute and have not linked since.
func (t *Table) Strangers() []Stranger {
	if len(t.strangers) == 0 {
		return nil
	}
	maps.DeleteFunc(t.strangers, func(_ string, s Stranger) bool { return t.now > s.metAt+ShunFor })
	return slices.SortedFunc(maps.Values(t.strangers), func(a, b Stranger) int { return strings.Compare(a.Name, b.Name) })
}
