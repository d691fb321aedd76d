package sanitizer

import (
	"slices"
	"strings"
	"testing"
)

func sight(t *testing.T, kind string, frames ...string) Sighting {
	log, _ := mustRead(t, crash(7, kind, append(frames, "in main a.cc:9")...))
	return Sighting{"p " + log.Faults[0].Name, log.Faults[0].Text}
}

func TestSightingsThatDifferInScopesAreComparedByTheirFrames(t *testing.T) {
	segv := func(frames ...string) Sighting { return sight(t, "SEGV", frames...) }
	recursion := func(top, helper string) Sighting {
		return sight(t, stackOverflow, append([]string{top}, slices.Repeat([]string{"in png::parse(int) a.cc:2", "in gif::read(int) a.cc:3", helper}, 4)...)...)
	}
	race := func(first, second string) Sighting {
		log, _ := mustRead(t, "WARNING: ThreadSanitizer: data race (pid=7)\nWrite of size 4 at 0x10 by thread T1:\n#0 "+first+" (a+0x1)\n"+
			"Previous write of size 4 at 0x10 by thread T2:\n#0 "+second+" (a+0x2)\nSUMMARY: ThreadSanitizer: data race\n")
		return Sighting{"p " + log.Faults[0].Name, log.Faults[0].Text}
	}
	const load = "in png::detail::load() a.cc:5"
	for what, c := range map[string]struct {
		a, b Sighting
		one  bool
	}{
		"a helper of an inner namespace":  {segv("in peek a.cc:1", load), segv("in png::peek() /src/a.cc:1:7", load), true},
		"another line":                    {segv("in peek a.cc:1", load), segv("in png::peek() a.cc:2", load), false},
		"two scopes":                      {segv("in png::detail::peek() a.cc:1", load), segv("in png::peek() a.cc:1", load), false},
		"two wrappers of one name":        {segv("in x::get() a.cc:1", "in png::get() a.cc:2"), segv("in x::get() a.cc:1", "in gif::get() a.cc:2"), false},
		"a recursion in two namespaces":   {recursion("in walk a.cc:4", "in walk a.cc:6"), recursion("in png::walk(int) a.cc:5", "in png::walk(int) a.cc:6"), true},
		"a race whose sides change place": {race("get a.cc:1", "put a.cc:2"), race("gif::put() a.cc:2", "png::get() a.cc:1"), true},
	} {
		if c.a.Name == c.b.Name || c.a.Stem() == "" || c.a.Stem() != c.b.Stem() || !c.a.Resembles(c.b.Name) {
			t.Errorf("%s: %q and %q are not looked up together", what, c.a.Name, c.b.Name)
		}
		want := [2]string{c.a.Name, c.b.Name}
		if c.one {
			want = [2]string{c.b.Name, c.a.Name}
		}
		if got := [2]string{c.a.NameAmong([]Sighting{c.b}), c.b.NameAmong([]Sighting{c.a})}; got != want {
			t.Errorf("%s: got %q, want %q", what, got, want)
		}
	}
}

func TestAFindingStaysWithTheFunctionThatItWasFirstGiven(t *testing.T) {
	const reader, writer = "(anonymous namespace)::Reader::get(int)", "(anonymous namespace)::Writer::get(int)"
	// Each step is a top frame, its line, and the name that it takes.
	for what, steps := range map[string][][3]string{
		"a guess of gcc's proves nothing": {
			{"png::peek(int)", "3", "png::peek"}, {"peek", "3", "png::peek"}, {"peek", "6", "png::peek"},
			{"gif::peek(int)", "6", "gif::peek"}, {"peek", "6", "gif::peek"},
		},
		"gcc's report goes by its line":  {{reader, "3", "get"}, {writer, "4", "Writer::get"}, {"get", "4", "Writer::get"}, {"get", "3", "get"}},
		"it may be either at a new line": {{reader, "3", "get"}, {writer, "4", "Writer::get"}, {"get", "7", "get@7"}, {"get", "8", "get@8"}, {"get", "7", "get@7"}, {reader, "7", "get"}, {"get", "7", "get"}},
		"a function outside any class":   {{reader, "3", "get"}, {"get(int)", "5", "::get"}, {"get(int)", "6", "::get"}, {"get", "6", "::get"}},
		"gcc's report came first":        {{"peek", "3", "peek"}, {"png::peek(int)", "3", "peek"}, {"gif::peek(int)", "3", "gif::peek"}, {"png::peek(int)", "8", "peek"}},
		"a split ends at the same line":  {{"peek", "3", "peek"}, {"png::peek(int)", "4", "png::peek"}, {"peek", "4", "png::peek"}},
		"operators of two classes":       {{"(anonymous namespace)::A::operator[](int)", "3", "operator[]"}, {"(anonymous namespace)::B::operator[](int)", "4", "B::operator[]"}},
	} {
		var held []Sighting
		for i, step := range steps {
			s := sight(t, "SEGV", "in "+step[0]+" a.cc:"+step[1])
			if s.Name = s.NameAmong(held); s.Name != "p SEGV a.cc "+step[2]+" < main" {
				t.Errorf("%s: step %d is named %q, want %q", what, i, s.Name, step[2])
			}
			held = append(held, s)
		}
	}
}

func TestAFaultIsSettledOnlyOnceItsScopesAreKnown(t *testing.T) {
	gcc, clang := sight(t, "SEGV", "in get a.cc:3"), sight(t, "SEGV", "in (anonymous namespace)::Reader::get() a.cc:3")
	if clang.SettledBy([]Sighting{gcc}) || !clang.SettledBy([]Sighting{gcc, clang}) || !gcc.SettledBy([]Sighting{gcc}) {
		t.Error("a later report could give the finding to another class, or none could")
	}
}

func TestALogKeepsApartWhatMayBeTwoFunctions(t *testing.T) {
	for tops, want := range map[string]int{
		"(anonymous namespace)::A::get() a.cc:3|(anonymous namespace)::B::get() a.cc:3": 2,
		"(anonymous namespace)::A::get() a.cc:3|(anonymous namespace)::A::get() a.cc:4": 1,
		"get a.cc:3|get a.cc:4|get a.cc:3":                                              2,
		"get a.c:3|get a.c:4":                                                           1,
	} {
		var text strings.Builder
		for pid, top := range strings.Split(tops, "|") {
			text.WriteString(crash(pid, "SEGV", "in "+top, "in main a.cc:9"))
		}
		if _, got := mustRead(t, text.String()); len(got) != want {
			t.Errorf("%s: got %q", tops, got)
		}
	}
}

func TestTwoClassesConversionsAreTwoFindings(t *testing.T) {
	for _, to := range []string{"bool", "unsigned long"} {
		reader := sight(t, "SEGV", "in (anonymous namespace)::Reader::operator "+to+"() const a.cc:3")
		writer := sight(t, "SEGV", "in (anonymous namespace)::Writer::operator "+to+"() const a.cc:4")
		apart := Sighting{writer.NameAmong([]Sighting{reader}), writer.Text}
		if want := "p SEGV a.cc Writer::operator " + to + " < main"; apart.Name != want || !strings.HasPrefix(want, writer.Stem()) || !writer.Resembles(want) {
			t.Errorf("got %q with the stem %q, want %q", apart.Name, writer.Stem(), want)
		}
		if got := writer.NameAmong([]Sighting{reader, apart}); got != apart.Name {
			t.Errorf("the next report went to %q", got)
		}
	}
}

func TestMethodsLeaveAStaticFunctionOfTheirNameInNoDoubt(t *testing.T) {
	held := []Sighting{sight(t, "SEGV", "in get a.cc:6"), sight(t, "SEGV", "in Reader::get(char*) a.cc:4"), sight(t, "SEGV", "in Writer::get(char*) a.cc:5")}
	if got := sight(t, "SEGV", "in get a.cc:7").NameAmong(held); got != held[0].Name {
		t.Errorf("when its line moved it became %q", got)
	}
}
