package counting

import (
	"iter"

	"tallowreach.example/echomem/internal/identity"
)

// VoidsAt yields the voids that cover what an enrolment signed with an at.
func (c *SignerTable) VoidsAt(enrolment uint32, at uint64) iter.Seq[identity.Void] {
	return func(yield func(identity.Void) bool) {
		for _, v := range c.members[enrolment].Voids {
			if v.Position <= c.applied && v.Covers(at) && !yield(v) {
				return
			}
		}
	}
}
