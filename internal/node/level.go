package node

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/release"
)

// ErrTooOld means that this release does not know the feature level of a node's store or of its lab.
var ErrTooOld = errors.New("this release is too old")

func checkLevel(level int) error {
	if level <= release.Level {
		return nil
	}
	return fmt.Errorf("%w: the lab has been upgraded to feature level %d, and echomem %s knows only level %d; "+
		"install the release that the other nodes run", ErrTooOld, level, release.Version(), release.Level)
}

// checkRecords refuses a lab whose level this release does not know.
func (f *folder) checkRecords() error {
	view := f.registry.View()
	err := checkLevel(view.Level())
	if self, _ := view.Node(f.key.Name()); err != nil && self.Retired {
		return fmt.Errorf("%w. This node has also been retired: once upgraded it hands over what it alone holds, "+
			"and `echomem enrol node %s --replace` puts it back on the roster", err, self.Name)
	}
	return err
}

// checkPeers refuses to start beside a node that runs below the floor. It comes before anything is written, so that
// the node can go back to its release.
func (f *folder) checkPeers(ctx context.Context) error {
	older, err := mesh.PeersBelowFloor(ctx, f.registry, f.key)
	if err != nil || len(older) == 0 {
		return err
	}
	const mostNamed = 10
	return fmt.Errorf("nothing was changed: this release cannot run beside a node below feature level %d, such as %s. "+
		"Upgrade the lab to 0.5.0 and run `echomem upgrade finalize` there first, or stop every node before you start any on this release",
		release.Floor, strings.Join(older[:min(len(older), mostNamed)], ", "))
}

// markStore keeps every release from a store that it would misread. It refuses one of a level that this release does
// not know, and marks any other with the lab's level, unless it has a higher one.
func (n *node) markStore() error {
	n.marking.Lock()
	defer n.marking.Unlock()
	level := n.registry.View().Level()
	marked, err := n.migration.Level()
	if err == nil || errors.Is(err, blocklog.ErrDamaged) {
		err = checkLevel(max(marked, level))
	}
	if err != nil {
		return err
	} else if marked < level {
		if err := n.migration.SetLevel(level); err != nil {
			return fmt.Errorf("marking the store as of feature level %d: %w", level, err)
		}
	}
	return nil
}
