package links

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/release"
)

// Stranger is a peer that speaks no version of the protocol that this node does, or runs below the floor of feature levels.
type Stranger struct {
	Name string
	// Release is as the peer gave it. It is empty before version 4.
	Release         string
	Lowest, Highest uint8
	belowFloor      bool
	metAt           time.Duration
}

// String names the peer and both nodes' versions, for an operator.
func (s Stranger) String() string {
	if s.belowFloor {
		return fmt.Sprintf("%s runs release %.40q below feature level %d, so it cannot link with this node; upgrade it", s.Name, s.Release, release.Floor)
	}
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
	t.refuse(l, Stranger{Release: hello.Release, Lowest: hello.Lowest, Highest: hello.Highest})
	return false
}

func (t *Table) refuse(l *Link, s Stranger) {
	s.Name, s.metAt = l.peer.Name, t.now
	t.strangers[s.Name] = s
	t.Drop(l, s.String())
}

// IsBelowFloor reports whether a peer runs below release.Floor, given all its records. A release that knows no
// level above the floor runs at the lab's finalized one: 0.5.0 counts by the rules of level 3 until `upgrade finalize`.
func IsBelowFloor(peer *wire.Hello, records *identity.View) bool {
	return peer.Level <= release.Floor && min(int(peer.Level), records.FinalizedLevel()) < release.Floor
}

// Strangers returns, by name, those that have been met in the last minute and have not linked since.
func (t *Table) Strangers() []Stranger {
	if len(t.strangers) == 0 {
		return nil
	}
	maps.DeleteFunc(t.strangers, func(_ string, s Stranger) bool { return t.now > s.metAt+ShunFor })
	return slices.SortedFunc(maps.Values(t.strangers), func(a, b Stranger) int { return strings.Compare(a.Name, b.Name) })
}
