package identity

import "slices"

// UnverifiedView returns the lab that some records describe. It checks no signature, so it can only advise.
func UnverifiedView(encoded [][]byte) (*View, error) {
	records, err := decodeRecords(encoded)
	if err != nil {
		return nil, err
	}
	return newView(records), nil
}

// HasAllIssued reports whether some records include each of some others that the authority has issued. A node's own are replaced in time.
func HasAllIssued(records, others [][]byte) bool {
	held := make(map[string]bool, len(records))
	for _, encoded := range records {
		held[string(encoded)] = true
	}
	return !slices.ContainsFunc(others, func(encoded []byte) bool {
		if held[string(encoded)] {
			return false
		}
		r, err := decodeRecord(encoded)
		return err == nil && r.Kind != address
	})
}
