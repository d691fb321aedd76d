package client

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"time"
)

var timePattern = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)[Tt ](\d\d:\d\d:\d\d(?:[.,]\d+)?) ?(?:[Zz]|([+-](?:[01]\d|2[0-3]))(?::?([0-5]\d))?)$`)

// ParseTime reads a time as a node does: RFC 3339, in which the T may be a space, the
// letters may be in lower case, and the offset may be written +0100 or +01.
func ParseTime(text string) (time.Time, error) {
	var t time.Time
	if strings.HasSuffix(text, "Z") && t.UnmarshalText([]byte(text)) == nil {
		return t, nil // as the clients send it, with every publish
	}
	if part := timePattern.FindStringSubmatch(text); part != nil {
		strict := part[1] + "T" + part[2] + cmp.Or(part[3], "+00") + ":" + cmp.Or(part[4], "00")
		if t, err := time.Parse(time.RFC3339, strict); err == nil {
			return t.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("must be an RFC 3339 time with its zone, such as 2027-01-05T12:00:00Z, not %.60q", text)
}
