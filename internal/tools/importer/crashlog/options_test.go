package crashlog

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func readWith(t *testing.T, text string, options Options) Fault {
	t.Helper()
	log, err := Read(strings.NewReader(text), options)
	if err != nil {
		t.Fatal(err)
	}
	return log.Faults[0]
}

// Each of these logs is the same whether its top frames are a library's or the program's.
func TestTheUserSaysWhoseCodeIs(t *testing.T) {
	dependency := func(name string) string { return "a.example/db." + name + " /w/copy/x.go" }
	for _, c := range []struct {
		what, text  string
		options     Options
		guess, want string
	}{
		{
			"a second module of the program's", goCrash(dependency("a"), "main.load /w/m.go", "main.run /w/m.go", "main.main /w/m.go"), Options{Own: []string{"a.example/db"}},
			"nil-dereference x.go a.example/db.a < main.load < main.run < main.main", "nil-dereference x.go a.example/db.a < main.load < main.run",
		},
		{
			"a shared library with debug data", crash(7, "SEGV", "in a /w/rows.c:1", "in b /w/rows.c:2", "in c /w/rows.c:3", "in font /w/app.c:3", "in main /w/app.c:4"), Options{Library: []string{"rows.c"}},
			"SEGV rows.c a < b < c < font", "SEGV rows.c a < b < c < font < main",
		},
		{
			"a crate of the program's with no debug data", backtrace(false, "png::a", "png::b", "png::c", "png::d", "png::e", "png::f", "viewer::main"), Options{Own: []string{"png"}},
			"panic m.rs:3 png::a < png::b < png::c < png::d < png::e < png::f < viewer::main", "panic m.rs:3 png::a < png::b < png::c < png::d < png::e < png::f",
		},
		{
			"the program's shared library with no debug data", crash(7, "SEGV", "in a (/w/librows.so.1+0x1)", "in b (/w/librows.so.1+0x2)", "in c /w/app.c:3", "in d /w/app.c:4", "in main /w/app.c:5"), Options{Own: []string{"librows.so"}},
			"SEGV a < b < c < d < main", "SEGV a < b < c",
		},
		{
			"a folder of the program's inside a library's", crash(7, "SEGV", "in a /w/ext/z.c:1", "in b /w/ext/mine/z.c:2", "in c /w/m.c:3", "in d /w/m.c:3", "in e /w/m.c:4"),
			Options{Own: []string{"ext/mine"}, Library: []string{"ext", ""}}, "SEGV z.c a < b < c", "SEGV z.c a < b < c < d",
		},
		{
			"a package that is otherwise left out", goCrash("strconv.Atoi /go/src/strconv/atoi.go", "main.main /w/m.go"), Options{Own: []string{"strconv"}},
			"nil-dereference m.go main.main", "nil-dereference atoi.go strconv.Atoi < main.main",
		},
		{
			"a part of a word", crash(7, "SEGV", "in png_read /w/libpng/a.c:1", "in pngx /w/pngx/a.c:2", "in c /w/m.c:3", "in main /w/m.c:4"), Options{Library: []string{"png"}},
			"SEGV a.c png_read < pngx < c", "SEGV a.c png_read < pngx < c",
		},
	} {
		guessed, told := readWith(t, c.text, Options{}), readWith(t, c.text, c.options)
		if guessed.Name != c.guess || told.Name != c.want {
			t.Errorf("%s: got %q and, when told, %q", c.what, guessed.Name, told.Name)
		}
		if !slices.Equal(guessed.Runs, told.Runs) {
			t.Errorf("%s: the user's word changes the run", c.what)
		}
	}
}

func TestTheProjectsFilesDecideABareName(t *testing.T) {
	const check = ":3:30: runtime error: division by zero\n"
	project := Options{HasFile: func(name string) bool { return name == "sum.c" || name == "h264idct8x8.c" }}
	if got := readWith(t, "loadingsum.c"+check, Options{}); !errors.Is(got.Err, errBareName) {
		t.Errorf("with no project at hand: %+v", got)
	}
	if got := readWith(t, "loadingsum.c"+check, project); !errors.Is(got.Err, errNoSuchFile) {
		t.Errorf("a word has run into the name: %+v", got)
	}
	for text, want := range map[string]string{
		"sum.c" + check: "sum.c", "h264idct8x8.c" + check: "h264idct8x8.c", "loadingsrc/made.c" + check: "made.c",
		"made.c" + check + "SUMMARY: UndefinedBehaviorSanitizer: undefined-behavior made.c:3:30 in\n": "made.c",
	} {
		if got := readWith(t, text, project); got.Name != "division-by-zero "+want+":3" {
			t.Errorf("%q: %+v", text, got)
		}
	}
}

// gcc prints two such functions of one file alike, just as it does one whose line has moved.
func TestFunctionsThatGccPrintsAlikeAreOneFault(t *testing.T) {
	log, names := mustRead(t, crash(7, "SEGV", "in get /w/a.cc:3", "in main /w/a.cc:30")+crash(8, "SEGV", "in get /w/a.cc:9", "in main /w/a.cc:30"))
	if !slices.Equal(names, []string{"SEGV a.cc get < main"}) || len(log.Faults[0].Runs) != 2 {
		t.Errorf("got %q", names)
	}
}
