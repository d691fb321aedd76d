package identity

import "slices"

// AnyExpires reports whether any of these records is a policy under which claims expire. It checks no signature.
func AnyExpires(records [][]byte) bool {
	return slices.ContainsFunc(records, func(encoded []byte) bool {
		r, err := decodeRecord(encoded)
		return err == nil && r.Kind == retention && r.policy().Claims != 0
	})
}
