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

// nameInTurn takes steps of a top frame, the line of its call in main, and the name that it must get.
func nameInTurn(t *testing.T, project string, steps [][3]string) {
	t.Helper()
	var held []Sighting
	for i, step := range steps {
		log, _ := mustRead(t, crash(7, "SEGV", "in "+step[0], "in main a.cc:"+step[1]))
		s := Sighting{project + " " + log.Faults[0].Name, log.Faults[0].Text}
		for _, other := range held {
			if !strings.HasPrefix(other.Name, s.Stem()) || !s.Resembles(other.Name) {
				t.Errorf("step %d does not look up %q", i, other.Name)
			}
		}
		if s.Name = s.NameAmong(held); s.Name != project+" SEGV a.cc "+step[2]+" < main" {
			t.Errorf("step %d is named %q, want %q", i, s.Name, step[2])
		}
		held = append(held, s)
	}
}

func TestWhatGccPrintsWithAScopeIsNotWhatItPrintsWithout(t *testing.T) {
	reader, writer := [3]string{"Reader::get(int) a.cc:4", "20", "Reader::get"}, [3]string{"Writer::get(int) a.cc:5", "21", "Writer::get"}
	png, gif := [3]string{"png::get(int) a.cc:4", "20", "png::get"}, [3]string{"gif::get(int) a.cc:5", "21", "gif::get"}
	static, moved := [3]string{"get a.cc:6", "22", "get"}, [3]string{"get a.cc:7", "23", "get"}
	for what, steps := range map[string][][3]string{
		"beside methods":           {static, reader, writer, moved},
		"after methods":            {reader, writer, static, moved},
		"beside namespaces":        {png, gif, static, moved},
		"clang has named it":       {reader, writer, {"get(int) a.cc:6:9", "22", "get"}, moved},
		"it moves to their line":   {static, reader, {"get a.cc:4", "19", "get"}},
		"they move to its line":    {static, {"Reader::get(int) a.cc:6", "23", "Reader::get"}},
		"beside clang's methods":   {static, {"Reader::get(int) a.cc:4:9", "20", "Reader::get"}, {"Writer::get(int) a.cc:5:9", "21", "Writer::get"}, moved},
		"clang's may be static":    {{"png::get(int) a.cc:4:9", "20", "png::get"}, {"gif::get(int) a.cc:5:9", "21", "gif::get"}, {"get a.cc:7", "23", "get@7"}},
		"namespaces with capitals": {{"Png::get(int) a.cc:4:9", "20", "Png::get"}, {"Gif::get(int) a.cc:5:9", "21", "Gif::get"}, {"get a.cc:4", "20", "Png::get"}, {"get a.cc:7", "23", "get@7"}},
		"clang's without a column": {png, gif, {"get a.cc:4", "20", "png::get"}, {"get a.cc:7", "23", "get@7"}},
	} {
		t.Run(what, func(t *testing.T) { nameInTurn(t, "p", steps) })
	}
}

func TestAConversionHasTwinsLikeAnyMethod(t *testing.T) {
	const reader, writer = "(anonymous namespace)::Reader::", "(anonymous namespace)::Writer::"
	for _, name := range []string{"get", "operator bool", "operator unsigned int", "operator png::Row*"} {
		for _, project := range []string{"p", "operator", "the operator"} {
			t.Run(name+" in "+project, func(t *testing.T) {
				nameInTurn(t, project, [][3]string{
					{reader + name + "() a.cc:3:9", "20", name}, {writer + name + "() a.cc:4:9", "21", "Writer::" + name},
					{writer + name + "() a.cc:5:9", "22", "Writer::" + name}, {name + " a.cc:4", "21", "Writer::" + name},
					{name + " a.cc:3", "20", name}, {name + " a.cc:7", "24", name + "@7"}, {name + " a.cc:7", "24", name + "@7"},
				})
			})
		}
		text := crash(1, "SEGV", "in "+reader+name+"() a.cc:3:9", "in main a.cc:9") + crash(2, "SEGV", "in "+writer+name+"() a.cc:4:9", "in main a.cc:9")
		if _, got := mustRead(t, text); len(got) != 2 {
			t.Errorf("one log with two of %s: got %q", name, got)
		}
	}
}
