package node

import (
	"errors"
	"fmt"

	"tallowreach.example/echomem/internal/blocklog"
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
	n.marked.Store(int64(max(marked, level)))
	return nil
}

// packedLogLevel is the feature level that brought packed files.
const packedLogLevel = 3

func (f *folder) keepsPlain() bool { return f.marked.Load() < packedLogLevel }
