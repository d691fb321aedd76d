package sanitizer

import (
	"slices"
	"strings"
	"testing"
)

func TestARecursionThroughAStaticHelperIsAlikeForBothCompilers(t *testing.T) {
	for _, c := range []struct{ caller, gcc, clang, want string }{
		{"png::parse(int)", "walk", "png::walk(int)", "parse < png::walk"},
		{"gif::parse(int)", "walk", "gif::walk(int)", "parse < gif::walk"},
		{"png::parse(int)", "descend", "png::descend(int)", "descend < png::parse"},
		{"png::parse(int)", "walk", "png::(anonymous namespace)::walk(int)", "parse < png::walk"},
		{"png::Row::visit(int)", "walk", "png::walk(int)", "png::Row::visit < png::walk"},
		{"Row::visit(int)", "walk", "walk(int)", "Row::visit < walk"},
		{"png::parse(int)", "gif::parse(int)", "gif::parse(int)", "gif::parse < png::parse"},
	} {
		for _, helper := range []string{c.gcc, c.clang} {
			frames := slices.Repeat([]string{"in " + helper + " a.cc:1", "in " + c.caller + " a.cc:2"}, 4)
			for start := range 2 {
				_, got := mustRead(t, crash(7, "stack-overflow", frames[start:]...))
				if !slices.Equal(got, []string{"stack-overflow a.cc " + c.want}) {
					t.Errorf("%s and %s: got %q, want %q", c.caller, helper, got, c.want)
				}
			}
		}
	}
}

func TestAStaticHelperOfANestedClassIsAlikeForBothCompilers(t *testing.T) {
	for _, helper := range []string{"peek", "png::peek()"} {
		_, got := mustRead(t, crash(7, "SEGV", "in "+helper+" a.cc:1", "in png::Row::It::next() a.cc:2", "in main a.cc:3"))
		if !slices.Equal(got, []string{"SEGV a.cc peek < png::Row::It::next < main"}) {
			t.Errorf("%s: got %q", helper, got)
		}
	}
}

func TestSightingsThatDifferInScopesAreComparedByTheirFrames(t *testing.T) {
	sight := func(kind string, frames ...string) Sighting {
		log, err := Read(strings.NewReader(crash(7, kind, append(frames, "in main a.cc:9")...)))
		if err != nil {
			t.Fatal(err)
		}
		return Sighting{"p " + log.Faults[0].Name, log.Faults[0].Text}
	}
	recursion := func(top, helper string) Sighting {
		return sight(stackOverflow, append([]string{top}, slices.Repeat([]string{"in png::parse(int) a.cc:2", "in gif::read(int) a.cc:3", helper}, 4)...)...)
	}
	const load = "in png::detail::load() a.cc:5"
	for what, c := range map[string]struct {
		a, b Sighting
		want Likeness
	}{
		"a helper of an inner namespace": {sight("SEGV", "in peek a.cc:1", load), sight("SEGV", "in png::peek() /src/a.cc:1:7", load), SameLines},
		"another line":                   {sight("SEGV", "in peek a.cc:1", load), sight("SEGV", "in png::peek() a.cc:2", load), Unlike},
		"two scopes":                     {sight("SEGV", "in png::detail::peek() a.cc:1", load), sight("SEGV", "in png::peek() a.cc:1", load), OtherFunctions},
		"two wrappers of one name":       {sight("SEGV", "in x::get() a.cc:1", "in png::get() a.cc:2"), sight("SEGV", "in x::get() a.cc:1", "in gif::get() a.cc:2"), OtherFunctions},
		"a recursion in two namespaces":  {recursion("in walk a.cc:4", "in walk a.cc:6"), recursion("in png::walk(int) a.cc:5", "in png::walk(int) a.cc:6"), SameLines},
	} {
		if c.a.Name == c.b.Name || c.a.Stem() == "" || c.a.Stem() != c.b.Stem() || c.a.Compare(c.b) != c.want || c.b.Compare(c.a) != c.want {
			t.Errorf("%s: %q and %q gave %d, want %d", what, c.a.Name, c.b.Name, c.a.Compare(c.b), c.want)
		}
	}
}
