package crashlog

import (
	"slices"
	"strings"
	"testing"
)

func TestARecursionThroughAStaticHelperIsAlikeForBothCompilers(t *testing.T) {
	for _, c := range []struct{ caller, gcc, clang, want string }{
		{"png::parse(int)", "walk", "png::walk(int)", "parse < walk"},
		{"gif::parse(int)", "walk", "gif::walk(int)", "parse < walk"},
		{"png::parse(int)", "descend", "png::descend(int)", "descend < parse"},
		{"png::parse(int)", "walk", "png::(anonymous namespace)::walk(int)", "parse < walk"},
		{"png::Row::visit(int)", "walk", "png::walk(int)", "png::Row::visit < walk"},
		{"Row::visit(int)", "walk", "walk(int)", "Row::visit < walk"},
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

func TestWhatOnlyItsOwnFileCanCallDiffersOnlyInItsClassAtAnyLine(t *testing.T) {
	const row = "(anonymous namespace)::Row::"
	for _, c := range []struct{ gcc, clang, want string }{
		{"peek", "png::peek(char*, int)", "peek"},
		{"get", row + "get(int)", "get"},
		{"operator size_t", row + "operator unsigned long()", "operator T"},
		{"operator long unsigned int", row + "operator unsigned long() const", "operator T"},
		{"operator new", row + "operator new(unsigned long)", "operator new"},
		{"operator new []", row + "operator new[](unsigned long)", "operator new[]"},
	} {
		wantName(t, crash(7, "SEGV", "in "+c.gcc+" /w/a.cc:2", "in main /w/a.cc:9"), "SEGV a.cc "+c.want+" < main")
		if strings.HasPrefix(c.clang, row) {
			c.want = "Row::" + c.want
		}
		wantName(t, crash(7, "SEGV", "in "+c.clang+" /x/a.cc:5:7", "in main /x/a.cc:12:3"), "SEGV a.cc "+c.want+" < main")
	}
	// An allocator that the program has replaced is on the stack of every leak.
	wantName(t, crash(7, "SEGV", "in operator new(unsigned long) /w/new.cc:2", "in main /w/a.cc:9"), "SEGV a.cc main")
}
