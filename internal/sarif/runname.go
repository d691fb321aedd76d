package sarif

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"
)

// contentHash is the hash of a run in the canonical form of RFC 8785, which no
// change of spacing, member order, escapes or the spelling of numbers alters,
// with its text in NFC and its times as instants.
type contentHash [sha256.Size]byte

// UnmarshalJSON hashes a run.
func (h *contentHash) UnmarshalJSON(run []byte) error {
	canonical, err := jsontext.AppendFormat(nil, run, lenient,
		jsontext.ReorderRawObjects(true), jsontext.CanonicalizeRawInts(true), jsontext.CanonicalizeRawFloats(true))
	// Readers with a type for times write them back in their own zone and precision.
	const timeMember = `Utc":"`
	hash := sha256.New()
	for part := range bytes.SplitSeq(norm.NFC.Bytes(canonical), []byte(timeMember)) {
		value, _, _ := bytes.Cut(part, []byte(`"`))
		if at, err := time.Parse(time.RFC3339, string(value)); err == nil {
			part = part[len(value):]
			hash.Write(strconv.AppendInt(nil, at.UnixMilli(), 10))
		}
		hash.Write(part)
	}
	hash.Sum(h[:0])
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
