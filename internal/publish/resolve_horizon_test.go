package publish

import (
	"errors"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func horizonAt(at time.Time) func() uint64 { return func() uint64 { return uint64(at.UnixMicro()) } }

func TestAFixFromBeforeTheHorizonResolvesItsBug(t *testing.T) {
	for _, byFinding := range []bool{false, true} {
		withDatingNode(t, func(n *datingNode) {
			fixed := time.Now().Add(-48 * time.Hour)
			resolve := dated(fixed, resolveOf(n.say(n.ann, in(0, builtAt(fixed.Add(-time.Hour))))))
			if byFinding {
				resolve.Parents, resolve.Finding = nil, new(sighting.Finding())
			}
			n.LabHorizon = horizonAt(time.Now())
			first := n.say(n.bob, resolve)
			if held := must(n.Queries.Claim(first)); held.At != resolve.At || first.Clock() < n.LabHorizon() {
				n.t.Errorf("it is dated %d, and its id is %v", held.At, first)
			}
			n.want("after the resolve", 1, 0)
			n.say(n.ann, in(0, builtAt(fixed)))
			n.want("after a crash in the fix", 1, 1)
			for _, horizon := range []time.Time{time.Now(), time.UnixMicro(0)} {
				if n.LabHorizon = horizonAt(horizon); n.say(n.bob, resolve) != first {
					n.t.Errorf("with the horizon at %v, a retry has another id", horizon)
				}
			}
		})
	}
}

// No retry could find it in the pool, since its id would not follow from the request.
func TestAResolveFromBeforeTheHorizonCannotBePending(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		n.LabHorizon = horizonAt(time.Now().Add(-time.Hour))
		absent := claim.MakeID(1, [32]byte{1})
		o := send(n.t, n.Publisher, n.bob, dated(time.Now().Add(-2*time.Hour), resolveOf(absent)))[0]
		if _, expired := errors.AsType[*ExpiredError](o.Err); !expired {
			n.t.Errorf("it gave %v, %v", o.ID, o.Err)
		}
	})
}
