package node

import (
	"math"
	"time"

	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/progress"
)

// replaying makes the node a guest for a rebuild, unless its peers may lack a claim that it has acknowledged. So a replay after
// a crash makes none: its agents would not see what only this disk has.
func (n *node) replaying(r progress.Report, was *manifest.Node) {
	n.gate.rebuilding(r)
	if was.BeganEmpty || was.Trusted && was.UnderReplicated == 0 {
		n.guest.Begin(was.Trusted)
	}
}

// decidePassing says whether the node passes calls, once its disk has been judged.
func (n *node) decidePassing(kept *manifest.Manifest) {
	n.gate.passer.Follow(kept.Record)
	judged, rebuilt := kept.Record(), n.guest.Passing()
	switch {
	case judged.Node.BeganEmpty: // it is doubted and then owes, which says as much as PassedUntil
		n.guest.Begin(false)
		return
	case !judged.Node.Trusted: // it may have claims that no peer has
		n.guest.End()
	}
	until := min(judged.PassedUntil, time.Now().UnixMicro())
	if rebuilt {
		until = math.MaxInt64
	}
	if until == judged.PassedUntil {
		return
	}
	if err := kept.Update(func(r *manifest.Record) { r.PassedUntil = until }); err != nil {
		n.Log.Warn("cannot note that calls have been passed", "cause", err)
	}
}
