package counting

import (
	"iter"
	"slices"

	"tallowreach.example/echomem/internal/identity"
)

// naming says that the void at some position names the claim of a seq.
type naming struct{ seq, position uint64 }

// NoteNamed takes in one. It must be called before any reader has both the claim and the void.
func (e *Enroller) NoteNamed(seq, position uint64) {
	e.signerTable.named.Store(naming{seq, position}, nil)
}

func (c *SignerTable) withdraws(v identity.Void, seq, at uint64) bool {
	if v.Position > c.applied || at < v.Since || at > v.Until {
		return false
	} else if !v.NamesClaims() {
		return true
	}
	_, named := c.named.Load(naming{seq, v.Position})
	return named
}

// Voided reports whether a void withdraws the claim of a seq, given its signer and its at.
func (c *SignerTable) Voided(seq uint64, enrolment uint32, at uint64) bool {
	return slices.ContainsFunc(c.members[enrolment].Voids, func(v identity.Void) bool { return c.withdraws(v, seq, at) })
}

// VoidsOf yields the voids that do.
func (c *SignerTable) VoidsOf(seq uint64, enrolment uint32, at uint64) iter.Seq[identity.Void] {
	return func(yield func(identity.Void) bool) {
		for _, v := range c.members[enrolment].Voids {
			if c.withdraws(v, seq, at) && !yield(v) {
				return
			}
		}
	}
}

// MayBeVoided is false if no void withdraws anything that an enrolment dated from first to last.
func (c *SignerTable) MayBeVoided(enrolment uint32, first, last uint64) bool {
	return slices.ContainsFunc(c.members[enrolment].Voids, func(v identity.Void) bool {
		return v.Position <= c.applied && v.Since <= last && first <= v.Until
	})
}
