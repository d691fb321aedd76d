package checker

import (
	"crypto/sha256"
	"encoding/hex"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"tallowreach.example/echomem/test/httpapi"
)

// The oracle is the definition and nothing cleverer: to count, visit every ancestor.

// beneath returns the given claims and all their ancestors, each once.
func beneath(from ...*claim) []*claim {
	seen := map[*claim]bool{}
	var all []*claim
	add := func(claims []*claim) {
		for _, c := range claims {
			if !seen[c] {
				seen[c] = true
				all = append(all, c)
			}
		}
	}
	add(from)
	for i := 0; i < len(all); i++ {
		add(all[i].parents)
	}
	return all
}

func where(claims []*claim, keep func(*claim) bool) []*claim {
	var kept []*claim
	for _, c := range claims {
		if keep(c) {
			kept = append(kept, c)
		}
	}
	return kept
}

func observations(claims []*claim) []*claim {
	return where(claims, func(c *claim) bool { return c.request.Kind == httpapi.Observe })
}

// originsOf returns the distinct signers of the observations among claims.
func originsOf(claims []*claim) []string {
	var names []string
	for _, c := range observations(claims) {
		names = append(names, c.agent)
	}
	return distinct(names)
}

// walkAll walks once from every claim, since most are shown many times.
func (m *model) walkAll() {
	var walkers sync.WaitGroup
	n := runtime.GOMAXPROCS(0)
	for first := range n {
		walkers.Go(func() {
			for i := first; i < len(m.claims); i += n {
				c := m.claims[i]
				roots := observations(beneath(c))
				c.learnRoots(roots)
				origins := originsOf(roots)
				c.origins = len(origins)
				for _, name := range origins {
					if m.revoked[name] != nil {
						c.revoked = append(c.revoked, name)
					}
				}
			}
		})
	}
	walkers.Wait()
}

// sourceOf returns the nearest claim at or beneath c that is no relay, and the relays above it, c first.
func sourceOf(c *claim) (source *claim, relays []*httpapi.Request) {
	for source = c; source.request.Kind == httpapi.Relay; source = source.parents[0] {
		relays = append(relays, source.request)
	}
	return source, relays
}

// resolve returns the fields of c that never change, as a node must show them.
func resolve(c *claim) httpapi.Claim {
	source, relays := sourceOf(c)
	said := source.request
	want := httpapi.Claim{
		ID: c.id, Kind: c.request.Kind, Agent: c.agent, At: c.at.String(), Parents: distinct(c.request.Parents),
		Source: source.id, AssertedBy: source.agent, ObservedAt: source.at.String(), DerivedFrom: distinct(said.Parents),
		Subject: said.Subject, Verdict: said.Verdict, Body: said.Body, Confidence: said.Confidence, Run: said.Run, About: distinct(said.About),
		Report: digestOf(said.Report), Key: digestOf(said.Key), SameAs: said.SameAs, BuiltAt: said.BuiltAt, Copy: said.Copy,
	}
	var dropped []string
	for _, relay := range slices.Backward(relays) {
		dropped = append(dropped, relay.Drop...)
		if relay.Confidence != nil || slices.Contains(relay.Drop, "confidence") {
			want.Confidence = relay.Confidence
		}
	}
	if slices.Contains(dropped, "body") {
		want.Body = ""
	}
	for i, item := range said.Evidence {
		if !slices.Contains(dropped, "evidence") && !slices.Contains(dropped, "evidence:"+strconv.Itoa(i)) {
			want.Evidence = append(want.Evidence, item)
		}
	}
	return want
}

func digestOf(name string) string {
	if name == "" {
		return ""
	}
	hash := sha256.Sum256([]byte(name))
	return hex.EncodeToString(hash[:16])
}

// compare returns what b adds to a, leaving out the origins that are not counted.
func compare(a, b *claim, counted func(string) bool) httpapi.Comparison {
	rootsA, rootsB := observations(beneath(a)), observations(beneath(b))
	var want httpapi.Comparison
	want.Shared = len(rootsA) + len(rootsB) - len(observations(beneath(a, b)))
	want.OnlyA, want.OnlyB = len(rootsA)-want.Shared, len(rootsB)-want.Shared
	want.NewOrigins = countOf(originsOf(slices.Concat(rootsA, rootsB)), counted) - countOf(originsOf(rootsA), counted)
	switch {
	case want.OnlyB == 0:
		want.Relation = "echo"
	case want.NewOrigins == 0:
		want.Relation = "same_origin"
	case want.Shared == 0:
		want.Relation = "independent"
	default:
		want.Relation = "overlapping"
	}
	return want
}

func countOf(names []string, counted func(string) bool) int {
	n := 0
	for _, name := range names {
		if counted(name) {
			n++
		}
	}
	return n
}
