package similar

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/index"
)

func TestStacksAreReadInEachToolsForm(t *testing.T) {
	for body, want := range map[string]string{
		"#0 in __interceptor_strcpy ../libsanitizer/asan/a.cpp:4\n#1 in label /w/mill.c:12\n#2 in label my work/mill.c:13": "0 label mill.c",
		"  #0 0x4f in free (/w/a.out+0x1) (BuildId: ab)\n  #1 0x5f in f.part.0 src/a.c:3:9":                                "0 f a.c",
		"#0 0x4f in inflate (/w/a.out+0x1)\n#1 0x5f  (/w/a.out+0x2)":                                                       "0 inflate ",
		"#0 in int png::Row<a::B>::at(int (*)(int)) const /my work/row.cc:8":                                               "0 Row.at row.cc",
		"#0 in png::Row::operator<<(int) row.cc:8\n#1 in (anonymous namespace)::go() row.cc:9":                             "0 Row.operator<< row.cc anonymous.go row.cc",
		"#0 in png::load(int)::{lambda()#1}::operator()() const row.cc:8":                                                  "0 png.load row.cc",
		"#0 in runtime.gopanic /go/panic.go:1\n#1 in main.(*anvil).strike.func1 /w/forge.go:21":                            "0 anvil.strike forge.go",
		"#3 in <u8 as a::B>::c /rustc/5/x.rs:1\n#4 in <loom::Warp as loom::T>::pull::h0123456789abcdef ./l.rs:9:8":         "0 Warp.pull l.rs",
		"Write at 0x1:\n#0 put a.c:1 (a+0x1)\nPrevious read:\n#0 get a.c:2 (a+0x2)\nT1 created by T0\n#0 go a.c:3":         "0 put a.c 0 get a.c",
		"#0 in a a.c:1\nfreed by thread T0\n#0 in b b.c:1\npreviously allocated by thread T0\n#0 in c c.c:1":               "0 a a.c 1 b b.c 2 c c.c",
		"Direct leak of 1 byte(s) in 1 object(s) allocated from:\n#0 in a a.c:1":                                           "2 a a.c",
		"#1 in our list of worries.\n#2 is the cache\n# Heading\n#":                                                        "",
	} {
		var c crash
		c.parse(body, mostFrames)
		var got []string
		for _, s := range c.stacks[:c.count] {
			got = append(got, fmt.Sprint(s.role))
			for _, f := range s.frames[:s.depth] {
				got = append(got, strings.TrimPrefix(f.scope+"."+f.function, "."), f.file)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q gave %q, want %q", body, got, want)
		}
	}
}

// A lab is an index with the text of its findings.
type lab struct {
	*testing.T
	Index
	said map[uint64]Statement
	next uint64
}

func newLab(t *testing.T) *lab {
	db, err := index.Open(disktest.New(), "index", []index.TableSpec{Table}, nil)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = db.Close() })
	l := &lab{T: t, said: map[uint64]Statement{}}
	l.Index = Index{Table: db.Table(Table.Name), Shows: func(uint64) bool { return true }, Read: func(f uint64) (Statement, error) { return l.said[f], nil }}
	return l
}

func (l *lab) add(s Statement) {
	l.said[l.next] = s
	l.Open.Add(l.Table, l.next, AppendTerms(nil, s))
	l.next++
}

func (l *lab) best(asked Statement) Match {
	matches, err := l.Search(asked)
	if err != nil {
		l.Fatal(err)
	}
	return append(matches, Match{})[0]
}

func overflow(project, reader, maker string) Statement {
	return Statement{
		project + " heap-buffer-overflow " + reader + " " + maker,
		fmt.Sprintf("#0 in get_u8 util.c:1\n#1 in %s a.c:1\nallocated by thread T0\n#0 in xmalloc util.c:2\n#1 in %s b.c:1", reader, maker),
	}
}

func TestBlameFallsOnRareFrames(t *testing.T) {
	l := newLab(t)
	for i := range 60 {
		l.add(overflow("p", fmt.Sprint("read_", i), "make_row"))
	}
	l.add(Statement{"analysis", "Nothing in resize_table checks the length."})
	l.add(Statement{"p SEGV at", "#0 in Row::at(int) a.cc:2"})
	wild := Statement{"p SEGV read_7", "SEGV on unknown address 0x7f0000001000\n#0 in read_7 a.c:1"}
	null := Statement{wild.Subject, strings.Replace(wild.Body, "7f0000001", "000000000", 1)}
	for name, c := range map[string]struct {
		asked       Statement
		why         string
		least, most float64
	}{
		"its subject":       {overflow("p", "read_7", "make_row"), "the same subject", 1, 1},
		"in any project":    {overflow("*", "read_7", "make_row"), "the same subject", 1, 1},
		"with no subject":   {Statement{Body: overflow("p", "read_7", "make_row").Body}, "both crash in read_7", Sure, 0.99},
		"a rival suspect":   {overflow("p", "read_7", "make_short"), "both crash in read_7", 0.4, Sure},
		"a wild access":     {wild, "both crash in read_7", Sure, 0.99},
		"a null pointer":    {null, "both crash in read_7; another kind of fault", 0.3, Sure},
		"another class's":   {Statement{"p", "#0 in Col::at(int) a.cc:1"}, "", 0, 0},
		"no class":          {Statement{"p", "#0 in at a.cc:1"}, "both crash in at", Sure, 0.99},
		"only helpers":      {overflow("p", "read_new", "make_row"), "", 0, 0.1},
		"another project's": {overflow("q", "read_7", "make_row"), "", 0, 0},
		"an analysis":       {overflow("p", "resize_table", "make_row"), "mentions resize_table", 0.1, Sure},
		"a function":        {Statement{Body: "an overflow in READ_7"}, "mentions READ_7, overflow", 0.1, Sure},
		"a body's words":    {Statement{Body: "who checks lengths?"}, "mentions checks", 0.1, Sure},
	} {
		if m := l.best(c.asked); !strings.HasPrefix(m.Why, c.why) || m.Score < c.least || m.Score > c.most {
			t.Errorf("%s: the best is %+v", name, m)
		}
	}
}

func TestBatchesCloseByThemselves(t *testing.T) {
	l := newLab(t)
	const crashes = mostInBatch / 4
	for i := range crashes {
		if i == 3 {
			l.next += 1 << placeBits
		}
		l.add(overflow("p", fmt.Sprint("read_", i), "make_row"))
		if len(l.Open.postings) > mostInBatch {
			t.Fatalf("a batch has %d postings", len(l.Open.postings))
		}
	}
	for _, i := range []int{0, 2, 3, crashes / 2, crashes - 1} {
		want := overflow("p", fmt.Sprint("read_", i), "make_row")
		if m := l.best(Statement{"p", want.Body}); l.said[m.Finding] != want {
			t.Errorf("crash %d is like %+v", i, m)
		}
	}
	if found, err := l.lookUp(crashesOf("p")); err != nil || found.of(crashesOf("p")).count != crashes {
		t.Errorf("counted %d crashes of %d: %v", found.of(crashesOf("p")).count, crashes, err)
	}
}

func TestTheSifterLeavesOnlyTheLiving(t *testing.T) {
	l := newLab(t)
	for i := range 20 {
		l.add(overflow("p", fmt.Sprint("read_", i), "make_row"))
	}
	l.Open.Close(l.Table)
	postings := func(dead func(uint64) bool) (n int) {
		sift := Sifter(dead)
		if err := l.Table.Scan(nil, nil, func(key, value []byte) bool {
			rest, _ := sift(key, value)
			n += len(rest) / restSize
			return true
		}); err != nil {
			t.Fatal(err)
		}
		return n
	}
	// Each has a term of its own, and four that all have, of which the newest eight and a count are kept.
	got := []int{postings(func(uint64) bool { return false }), postings(func(f uint64) bool { return f != 19 }), postings(func(f uint64) bool { return f != 0 })}
	if want := []int{20 + 4*9, 1 + 4*2, 1}; !slices.Equal(got, want) {
		t.Errorf("postings left: %v, want %v", got, want)
	}
}

// Terms are taken by the store's writer, from any claim at all.
func FuzzTerms(f *testing.F) {
	f.Add("p SEGV a", "#0 0x1 in a::operator()<b>(c) const /d e/f.c:1 (g+0x1)\nfreed by x\n#1 )\n#2")
	f.Add("", "some words")
	f.Fuzz(func(t *testing.T, subject, body string) {
		s := Statement{subject, body}
		if terms := AppendTerms(nil, s); len(terms) > max(indexedWords, mostStacks*indexedFrames)+1 {
			t.Fatalf("%d terms", len(terms))
		}
		l := newLab(t)
		l.add(s)
		if m := l.best(Statement{Body: body}); !(m.Score >= 0 && m.Score < 1) {
			t.Fatalf("scored %v", m.Score)
		}
	})
}

func TestAProgramsOwnFramesAreNotTakenForARuntimes(t *testing.T) {
	for text, own := range map[string]bool{
		"core::Table::show() /w/table.cc:12":                             true,
		"alloc::Pool::take(int) const (/w/a.out+0x1)":                    true,
		"core::ptr::drop_in_place<(a::B, u8)> (/w/a.out+0x1)":            false,
		"core::panicking::panic /home/a/rust/library/panicking.rs:3":     false,
		"main.load /go/src/app/main.go:3":                                true,
		"git.example/a/b.Load /home/a/go/src/git.example/a/b/load.go:3":  true,
		"encoding/json.Unmarshal /usr/local/go/src/encoding/json/d.go:3": false,
		"strconv.Atoi /usr/local/go/src/strconv/atoi.go:3":               false,
	} {
		if _, got := parseFrame(text); got != own {
			t.Errorf("%q: own is %v", text, got)
		}
	}
}

func TestOperatorsOfOneClassAreDifferentFunctions(t *testing.T) {
	in := func(caller, function string) Statement {
		return Statement{"p SEGV " + caller, "#0 in " + function + " table.cc:6\n#1 in " + caller + " " + caller + ".cc:1"}
	}
	l := newLab(t)
	l.add(in("lookup", "doc::Table::operator[](int)"))
	l.add(in("copy", "doc::Table::Table(int)"))
	for function, alike := range map[string]bool{
		"doc::Table::operator[](long) const": true, "operator[]": true, "doc::Table::Table()": true,
		"doc::Table::operator==(doc::Table const&)": false, "doc::Table::operator()(int)": false, "doc::Table::operator bool()": false,
		"doc::Table::~Table()": false, "doc::Row::operator[](int)": false,
	} {
		if m := l.best(in("dedupe", function)); m.Score >= 0.4 != alike {
			t.Errorf("%s: the best is %+v", function, m)
		}
	}
}

func TestAWordEndsAtAnyPunctuationOrScript(t *testing.T) {
	const text = "drop_name\u2014it \u201cgrow\u201d serve\u2192free\u00a0twice \u51fd\u6570parse\u8d8a\u754c caf\u00e9s nai\u0308ve \xffbad"
	want := []string{"drop_name", "grow", "serve", "free", "twice", "\u51fd\u6570", "parse", "\u8d8a\u754c", "caf\u00e9s", "nai\u0308ve", "bad"}
	if got := slices.Collect(words(text)); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
