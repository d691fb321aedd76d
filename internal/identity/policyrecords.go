package identity

import "slices"

// AnyExpires reports whether any of these records is a policy under which claims expire. It checks no signature.
func AnyExpires(records [][]byte) bool {
	return slices.ContainsFunc(records, func(encoded []byte) bool {
		r, err := decodeRecord(encoded)
		return err == nil && r.Kind == retention && r.policy().Claims != 0
	})
}

// EndsVerdictUnawares reports whether a new record would end the policy's KeepVerdict without saying so, and let claims expire.
// Release 0.5.0 signs such a one, since it reads a policy without that. It checks no signature.
func (r *Registry) EndsVerdictUnawares(encoded []byte) bool {
	view := r.View()
	if view.Policy().KeepVerdict == "" || view.byID[idOf(encoded)] != nil {
		return false
	}
	next, err := decodeRecord(encoded)
	if err != nil || next.Kind != retention || next.unset()&GivesVerdict != 0 || next.checkContent(r.lab) != nil {
		return false
	}
	policies := policiesOf(append(slices.Clone(view.retentions), next))
	latest := policies[len(policies)-1]
	return latest.Expires() && latest.KeepVerdict == ""
}
