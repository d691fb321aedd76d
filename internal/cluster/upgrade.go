package cluster

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/release"
)

// Upgrade is how far a lab has got in moving to a new release.
type Upgrade struct {
	// Level is the lab's feature level. Next is the highest that any of its nodes, or this program, knows.
	Level int `json:"feature_level"`
	Next  int `json:"next_level"`
	// Releases are those that the roster's nodes last announced, the oldest first.
	Releases []Release `json:"releases"`
	// Behind names the nodes that do not know Next.
	Behind []string `json:"held_back_by"`
}

// Release is one release, and how many nodes run it.
type Release struct {
	Version string `json:"version"`
	// Level is the highest that it knows. It is 0 for those from before there were levels.
	Level int `json:"feature_level"`
	Nodes int `json:"nodes"`
}

// UpgradeStatus asks a node how the lab stands.
func UpgradeStatus(ctx context.Context, node *client.Client) (Upgrade, error) {
	status, err := node.Status(ctx)
	if err != nil {
		return Upgrade{}, err
	}
	roster, err := node.RosterHealth(ctx)
	roster.Nodes = roster.Filled() // the next machine in a slot brings its own release
	u := Upgrade{Level: status.FeatureLevel, Next: max(status.FeatureLevel, release.Level), Behind: []string{}}
	counts := map[Release]int{}
	for i := range roster.Nodes {
		n := &roster.Nodes[i]
		if n.Name == status.Node { // one that has gone back a release may have been unable to announce that, even to itself
			n.FeatureLevel = min(n.FeatureLevel, status.KnownLevel)
		}
		u.Next = max(u.Next, n.FeatureLevel)
		counts[Release{Version: n.Version, Level: n.FeatureLevel}]++
	}
	for r, nodes := range counts {
		u.Releases = append(u.Releases, Release{r.Version, r.Level, nodes})
	}
	slices.SortFunc(u.Releases, func(a, b Release) int { return cmp.Or(a.Level-b.Level, strings.Compare(a.Version, b.Version)) })
	for _, n := range roster.Nodes {
		if n.FeatureLevel < u.Next {
			u.Behind = append(u.Behind, n.Name)
		}
	}
	slices.Sort(u.Behind)
	return u, err
}

// Finalize raises the lab's feature level to the next, and returns that. It is refused while any node on the roster does not
// know it, while the lab has not said what its sites are or, unless anyway is set, while a node is out of reach.
// A lab that is there already need only say what its sites are.
func (a *Admin) Finalize(ctx context.Context, sites Sites, anyway bool) (Change, error) {
	registry, err := a.currentRecords(ctx)
	if err != nil {
		return Change{}, err
	}
	u, err := UpgradeStatus(ctx, a.node)
	if err != nil {
		return Change{}, err
	}
	var records [][]byte
	if err = u.heldBack(); err == nil {
		records, err = sites.settle(a.authority, registry.View(), layoutOf(registry.View()), "set zone in each one's settings.toml, and restart it")
	}
	if err == nil && u.Next > u.Level && !anyway {
		err = a.hearEveryRelease(ctx)
	}
	if err == nil {
		err = a.requireZonesAtSitesLevel(ctx, registry.View(), anyway)
	}
	if err != nil {
		return Change{}, fmt.Errorf("the lab stays at feature level %d: %w", u.Level, err)
	}
	if u.Next == u.Level {
		change, err := a.send(ctx, records...)
		change.FeatureLevel = u.Level
		return change, err
	}
	for level := registry.View().FinalizedLevel() + 1; level <= u.Next; level++ { // each, so that nodes can tell that the lab did not begin at the last
		record, err := a.authority.RaiseLevel(level)
		if err != nil {
			return Change{}, err
		}
		records = append(records, record)
	}
	change, err := a.send(ctx, records...)
	change.FeatureLevel = u.Next
	return change, err
}

// heldBack says which nodes keep the lab from its next level, if any do.
func (u *Upgrade) heldBack() error {
	if u.Next == u.Level || len(u.Behind) == 0 {
		return nil
	}
	return fmt.Errorf("these nodes last ran a release that does not know level %d: %s; upgrade each, or retire it if it is gone for good",
		u.Next, strings.Join(u.Behind, ", "))
}

// hearEveryRelease checks the nodes' releases once each has been heard from anew. One that is silent may have gone back.
func (a *Admin) hearEveryRelease(ctx context.Context) error {
	if err := a.hearFromAll(ctx, true); err != nil {
		return fmt.Errorf("%w; a node that is out of reach may have gone back a release, so bring them back, "+
			"`echomem retire` any that is gone for good, or add --yes to go on without them", err)
	}
	u, err := UpgradeStatus(ctx, a.node)
	if err != nil {
		return err
	}
	return u.heldBack()
}
