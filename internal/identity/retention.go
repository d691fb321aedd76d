package identity

import (
	"errors"
	"time"

	"tallowreach.example/echomem/claim"
)

// Retention says which claims a lab keeps. The zero value keeps them all.
type Retention struct {
	// Claims is how many of the newest claims are kept.
	Claims uint64 `cbor:"0,keyasint"`
	// AtLeast is the age below which every claim is kept.
	AtLeast time.Duration `cbor:"1,keyasint"`
	// Step is what the horizon is a multiple of.
	Step time.Duration `cbor:"2,keyasint"`
	// KeepCount is the count from which a finding is kept, or 0 if none is.
	KeepCount uint32 `cbor:"3,keyasint"`
}

// Check says why a policy cannot be followed.
func (r Retention) Check() error {
	switch {
	case r == Retention{}:
		return nil
	case r.Claims == 0:
		return errors.New("a lab must keep at least one claim")
	case r.AtLeast < 0:
		return errors.New("the age up to which all claims are kept cannot be negative")
	case r.Step < time.Second || r.Step%time.Second != 0:
		return errors.New("the step must be a whole number of seconds, and at least one")
	}
	return nil
}

// Retention returns the latest policy, and whether it lets any claim expire.
func (v *View) Retention() (policy Retention, expires bool) {
	if v.retention != nil {
		policy = v.retention.Policy
	}
	return policy, policy != Retention{}
}

// Withheld reports whether a claim's body and evidence must not be shown.
func (v *View) Withheld(id claim.ID) bool { return v.withheld[id] }

// AllWithheld lists the ids of which Withheld is true, in order of arrival.
func (v *View) AllWithheld() []claim.ID { return v.withheldIDs }

// WithheldFindings lists the findings whose body is that of a withheld claim, in order of arrival.
func (v *View) WithheldFindings() []claim.FindingID { return v.withheldFindings }

// AnyWithheld reports whether Withheld is true of any id.
func (v *View) AnyWithheld() bool { return len(v.withheld) > 0 }
