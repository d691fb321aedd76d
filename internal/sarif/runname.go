package sarif

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// contentHash is the hash of a run in the canonical form of RFC 8785, which no
// change of spacing, member order, escapes or the spelling of numbers alters.
type contentHash [sha256.Size]byte

// UnmarshalJSON hashes a run.
func (h *contentHash) UnmarshalJSON(run []byte) error {
	canonical, err := jsontext.AppendFormat(nil, run, lenient,
		jsontext.ReorderRawObjects(true), jsontext.CanonicalizeRawInts(true), jsontext.CanonicalizeRawFloats(true))
	*h = sha256.Sum256(canonical)
	return err
}

func hashRuns(data []byte) ([]contentHash, error) {
	var hashed struct {
		Runs []contentHash `json:"runs"`
	}
	err := json.Unmarshal(data, &hashed, lenient)
	return hashed.Runs, err
}

// name says which act of scanning the run was. A GUID of zeros is a tool's way to give none.
func (r *run) name() string {
	if guid := strings.ToLower(strings.Trim(r.AutomationDetails.GUID, "{} ")); strings.Trim(guid, "0-") != "" {
		return guid
	}
	return fmt.Sprintf("sha256:%x", r.hash)
}
