package sarif

import (
	"fmt"
	"strings"
	"testing"
)

// The runs are those that version 1a5a7f9 gave.
func TestAReportWithAddressesKeepsTheRunThatItWasReleasedWith(t *testing.T) {
	for address, want := range map[string]string{
		"https://Ann:plum@A.example/cart/?id=7&sid=ab&v=Zq81xK#top": "sha256:707630e4be800d45",
		"https://a.example/in/Zq81xKfA93/x":                         "sha256:4ad842cb70b58140",
		"https://chat.example/hooks/sesame":                         "sha256:d1bebb45e6c51586",
		"/in?pw=plum&page=2":                                        "sha256:f128570bf79bc985",
		"pkg:deb/debian/e2fsprogs@1.47?arch=amd64":                  "sha256:f03e03dbc174b296",
		"https://a.example/%zz":                                     "sha256:e723257d3ed7bf94",
	} {
		s := of(fmt.Sprintf(`"webRequest": {"target": %q}`, address),
			fmt.Sprintf(`"locations": [{"physicalLocation": {"artifactLocation": {"uri": %q}}, "logicalLocations": [{"name": %[1]q}]}]`, address)).by("T").root("/")
		for _, s.options.Sites = range [][]string{nil, {"a.example"}} {
			if results, err := read(t, s.text(), s.options); err != nil || !strings.HasPrefix(results[0].Run, want) {
				t.Errorf("%s: got %+v, %v", address, results, err)
			}
		}
	}
}
