package sanitizer

import (
	"slices"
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
