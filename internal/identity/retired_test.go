package identity_test

import (
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// In a history, each word is one command, and each letter a node that it retires. Its signer has heard of all before it,
// but a slash begins the other side of a split that came before the last plain word, and a plus goes on on the same side.
func TestALabThatIsAllRetiredLeavesOutThoseThatItWentOnWithout(t *testing.T) {
	for history, want := range map[string]string{
		"e cd /ab":    "abcd",
		"e abcd":      "abcd",
		"cde /ab":     "abcde",
		"cde /abe":    "abcde",
		"e c +d /ab":  "abcd",
		"e ab /c +d":  "abcd",
		"ab /e +cd":   "abcde",
		"abe /e +cd":  "abcde",
		"e cd /ab a":  "abcd",
		"e d c b a":   "ab",
		"bcde a":      "abcde",
		"e cd /ab e":  "abcd",
		"abcde abcde": "abcde",
	} {
		lab := identitytest.NewLab(t)
		for _, name := range strings.Split("abcde", "") {
			lab.AddNode(name, name+":1")
		}
		var before, side *identity.Registry
		var beforeSplit identity.Authority
		for _, command := range strings.Fields(history) {
			switch command[0] {
			case '/':
				side, *lab.Authority = before, beforeSplit
			case '+':
			default:
				before, side = lab.Registry(), lab.Registry()
				lab.Authority.Follow(side.View())
				beforeSplit = *lab.Authority
			}
			lab.Authority.Follow(side.View())
			for _, name := range strings.Split(strings.TrimLeft(command, "/+"), "") {
				add(t, side, lab.Retire(name))
			}
		}
		registry := lab.Registry()
		check := func(when string) {
			if got := strings.Join(slices.Sorted(slices.Values(rosterNames(registry))), ""); got != want {
				t.Errorf("%q, %s: the roster is %s, want %s", history, when, got, want)
			}
		}
		check("all retired")
		for _, name := range strings.Split(want, "") {
			key := lab.AddNode(name, "")
			add(t, registry, key.Record())
			if err := registry.Announce(key, name+":1", name); err != nil {
				t.Fatal(err)
			}
			check("once " + name + " is rekeyed")
		}
	}
}
