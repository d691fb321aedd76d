package publish

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// An orphan is a retraction that was sealed with no check of its parent, which was unknown.
type orphan struct {
	*Outcome
	parent claim.ID
}

// refuseOrphans is for a request that may not wait. The store would take one whose parent has come since, whoever's that is.
// A parent that may have expired is left to the store, which has another refusal for it.
func (s *sealer) refuseOrphans() {
	for _, o := range s.orphans {
		if o.Err == nil && s.earlier[o.parent] == nil && o.parent.Clock() >= s.Reach() {
			o.Err, o.block = &RefusedError{store.ErrMissingParents, []claim.ID{o.parent}}, claim.Block{}
		}
	}
}
