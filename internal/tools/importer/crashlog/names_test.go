package crashlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func wantName(t *testing.T, text, want string) {
	t.Helper()
	if _, got := mustRead(t, text); !slices.Equal(got, []string{want}) {
		t.Errorf("%q: got %q, want %q", text, got, want)
	}
}

// goCrash takes each frame as its function and its file.
func goCrash(frames ...string) string {
	text := nilPanic + "goroutine 1 [running]:\n"
	for _, f := range frames {
		function, file, _ := strings.Cut(f, " ")
		text += fmt.Sprintf("%s(...)\n\t%s:2 +0x1\n", function, file)
	}
	return text
}

func TestAProgramsOwnImplOfALibrarysTraitNamesItsFault(t *testing.T) {
	const own, library = "panic row.rs u32::From::from < m::main", "panic m.rs m::main"
	for top, want := range map[string]string{
		"m::row::<impl core::convert::From<m::Row> for u32>::from\n at ./row.rs:2:1":        own,
		"<u32 as core::convert::From<m::Row>>::from\n at ./row.rs:2:1":                      own,
		"m::row::<impl core::convert::From<m::Row> for u32>::from":                          "panic m.rs:3 u32::From::from < m::main",
		"core::num::<impl core::convert::From<u8> for u32>::from":                           library,
		"<usize as core::slice::SliceIndex<[m::Row]>>::index":                               library,
		"<T as core::convert::Into<U>>::into\n at /rustc/1f/library/core/src/mod.rs:2:1":    library,
		"<hashbrown::Map as core::ops::Index>::index\n at /c/hashbrown-0.15/src/map.rs:2:1": library,
	} {
		wantName(t, backtrace(false, top, "m::main\n at ./m.rs:9:1"), want)
	}
	for source, want := range map[string]string{
		"/w/key.h:3":                     "SEGV key.h std::hash::operator() < main",
		"/usr/include/c++/12/hash.h:3":   "SEGV a.cc main",
		"(/usr/lib/libstdc++.so.6+0x1f)": "SEGV a.cc main",
	} {
		wantName(t, crash(7, "SEGV", "in std::hash<Key>::operator()(Key const&) const "+source, "in main a.cc:9"), want)
	}
}

func TestABracketInQuotesIsNoPartOfARustName(t *testing.T) {
	for _, symbol := range []string{"m::delim::<'<'>", "m::delim::<'>'>"} {
		wantName(t, backtrace(false, symbol, "m::main"), "panic m.rs:3 m::delim < m::main")
	}
}

func TestOutputNeverTakesARustFramesSourceInSilence(t *testing.T) {
	refused := "refused: " + errWrittenInto.Error()
	for source, want := range map[string]string{
		"still reading\n at ./row.rs:2:1": "panic row.rs m::at < m::main",
		"reading... at ./row.rs:2:1":      refused,
		" at still reading\n./row.rs:2:1": refused,
		" at ./row.rsstill reading\n:2:1": refused,
		" at ./row.rs:2:1still reading":   refused,
	} {
		wantName(t, backtrace(false, "m::at\n"+source, "m::main\n at ./m.rs:9:1"), want)
	}
}

func TestAFaultInALibraryIsNamedByItsCallersToo(t *testing.T) {
	for library, folder := range map[string]string{"database/sql": "/go/src/database/sql/", "regexp": "regexp/", "a.example/db": "/go/pkg/mod/a.example/db@v1.2.0/"} {
		f := func(name string) string { return library + "." + name + " " + folder + "x.go" }
		want := "nil-dereference x.go %[1]s.a < %[1]s.b < %[1]s.c < main.users < main.main"
		if library == "a.example/db" { // which may as well be the program's, with three helpers on top
			want = strings.Replace(want, "main.users", "%[1]s.d < main.users", 1)
		}
		wantName(t, goCrash(f("a"), f("b"), f("c"), f("d"), "main.users /w/m.go", "main.main /w/m.go"), fmt.Sprintf(want, library))
	}
	const crate = "\n at /h/.cargo/registry/src/index/db-1.0.0/src/x.rs:1:1"
	wantName(t, backtrace(false, "db::a"+crate, "db::b"+crate, "db::c"+crate, "m::main\n at ./m.rs:9:1"), "panic x.rs db::a < db::b < db::c < m::main")
}

func TestAVendoredLibraryIsNamedAsAFetchedOne(t *testing.T) {
	for _, folder := range []string{"/w/vendor/a.example/db/", "vendor/a.example/db/", "/home/vendor/db/", "/w/myvendor/a.example/"} {
		f := func(name string) string { return "a.example/db." + name + " " + folder + "x.go" }
		wantName(t, goCrash(f("a"), f("b"), f("c"), "main.main /w/m.go"), "nil-dereference x.go a.example/db.a < a.example/db.b < a.example/db.c < main.main")
	}
	for _, folder := range []string{"./vendor/db", "/w/vendor/db-1.0.0", "/cache/registry/src/index.crates.io-1949cf8c6b5b557f/db-1.0.0"} {
		crate := "\n at " + folder + "/src/x.rs:1:1"
		wantName(t, backtrace(false, "db::a"+crate, "db::b"+crate, "db::c"+crate, "m::main\n at ./m.rs:9:1"), "panic x.rs db::a < db::b < db::c < m::main")
	}
}

func TestAClosureIsNamedByItsMakerWhereThatWasInlined(t *testing.T) {
	for want, closures := range map[string][]string{
		"rows.func1":     {"main.rows.func1", "main.main.rows.func2", "main.main.decode.rows.func1", "a.example/png.rows.func1", "main.decode.func2.rows[...].func7"},
		"rows.func2":     {"main.rows.func2"},
		"Png.rows.func1": {"main.(*Png).rows.func1", "main.decode.(*Png).rows.func3", "main.(*Png[...]).rows.func1"},
		"Png.rows.func2": {"main.(*Png).rows.func2"},
		"rows.func1.1":   {"main.rows.func1.1", "main.main.rows.func2.4", "main.rows.rows.func1.func2"},
		"init.0.func2":   {"main.init.0.func2"},
	} {
		for _, closure := range closures {
			wantName(t, goCrash(closure+" /w/m.go", "main.decode /w/m.go", "main.main /w/m.go"), "nil-dereference m.go "+want+" < main.decode < main.main")
		}
	}
	wantName(t, goCrash("main.at /w/m.go", "main.rows.func1 /w/png.go"), "nil-dereference m.go main.at < png.go:rows.func1")
}

func TestRustsAbortsAreNotSkippedInSilence(t *testing.T) {
	for _, abort := range []string{"thread 'main' (7) has overflowed its stack\nfatal runtime error: stack overflow", "memory allocation of 80 bytes failed"} {
		if log, _ := mustRead(t, backtrace(false, "m::main\n at ./m.rs:9:1")+abort+"\n"); len(log.Warnings) != 1 || !strings.HasPrefix(log.Warnings[0], "line 6: Rust's") {
			t.Errorf("%q: warned %q", abort, log.Warnings)
		}
	}
}

func TestAPrefixThatTouchesItsLineLeavesTheRun(t *testing.T) {
	const text = "7 inputs\n\nsrc/sum.c:3:30: runtime error: division by zero"
	original, _ := mustRead(t, text)
	other, _ := mustRead(t, "8"+text[1:])
	for _, format := range []string{"[19:00:0%d]", "[1,%d]<stderr>:", "%d:", "a.log:%d:", "job [%d]"} {
		log, _ := mustRead(t, prefixed(text, format))
		if run := log.Faults[0].Runs[0]; run != original.Faults[0].Runs[0] || run == other.Faults[0].Runs[0] {
			t.Errorf("%q changes the run", format)
		}
	}
}
