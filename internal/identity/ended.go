package identity

import (
	"errors"
	"fmt"

	"tallowreach.example/echomem/claim"
)

// ErrNodeReplaced means that this node's own key is superseded, so no peer would take what its agents published.
var ErrNodeReplaced = errors.New("this node's key has been replaced; copy its new bundle over its folder, keep data/, and restart it")

// SupersededError is the ErrNotAdmitted of a node whose key has been replaced, and is not revoked.
type SupersededError struct {
	Name string
	// Proof is its name's latest enrolment. That is all that it may be told.
	Proof []byte
}

func (e *SupersededError) Error() string {
	return fmt.Sprintf("%v: this key of %s is superseded", ErrNotAdmitted, e.Name)
}

func (*SupersededError) Unwrap() error { return ErrNotAdmitted }

// NodeOf describes the holder of a node enrolment, which need not be its name's latest.
func (v *View) NodeOf(id claim.EnrolmentID) Node {
	if enrolment := v.byID[id]; enrolment != nil {
		return v.node(enrolment)
	}
	return Node{}
}

// Rekeyed reports whether a node's name has had more than one enrolment.
func (v *View) Rekeyed(name string) bool { return v.rekeyed[name] }
