package sarif

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// A runNamer says which act of scanning a run was: which tool found what, and when it ran.
// Steps of a CI add categories, provenance, fingerprints, baselines and properties to a
// report, and sort its results. So it lists what names a run, and not what is left out.
type runNamer struct {
	found   [4]uint64 // the sum of the results' hashes, which is the same in any order
	scratch []byte
}

// add takes in a result. Its paths are as the tool gave them, whatever the user's flags make of them.
func (n *runNamer) add(rule, message, request string, spots []spot, target file) {
	text := appendTexts(n.scratch[:0], rule, request, target.reported)
	for _, s := range spots {
		text = appendTexts(text, s.reported, s.position, s.reportedLogical)
	}
	for _, r := range norm.NFC.String(message) { // whose spaces and quotes an editor may change
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			text = utf8.AppendRune(text, r)
		}
	}
	n.scratch = text
	hash := sha256.Sum256(text)
	for i := range n.found {
		n.found[i] += binary.BigEndian.Uint64(hash[8*i:])
	}
}

func appendTexts(to []byte, texts ...string) []byte {
	for _, text := range texts {
		text = norm.NFC.String(text)
		to = append(binary.AppendUvarint(to, uint64(len(text))), text...)
	}
	return to
}

// name prefers the run's GUID. One of zeros is a tool's way to give none.
func (n *runNamer) name(r *run, tool string) string {
	if guid := strings.ToLower(strings.Trim(r.AutomationDetails.GUID, "{} ")); strings.Trim(guid, "0-") != "" {
		return guid
	}
	var times []string
	for _, invocation := range r.Invocations {
		times = append(times, instant(invocation.StartTimeUTC), instant(invocation.EndTimeUTC))
	}
	return fmt.Sprintf("sha256:%x", sha256.Sum256(appendTexts(nil, tool, words(times...), fmt.Sprint(n.found))))
}

// instant gives a time one spelling. Programs with a type for times write them back in their own zone and precision.
func instant(value any) string {
	if value == nil {
		return ""
	}
	text := fmt.Sprint(value)
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return strconv.FormatInt(at.UnixMilli(), 10)
	}
	return text
}
