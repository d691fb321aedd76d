package crashlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

const rustHeading = "thread 'main' panicked at m.rs:3:5:\nboom\nstack backtrace:\n"

// backtrace is a panic with no debug data. A full one has addresses and hashes, and no last line.
func backtrace(full bool, symbols ...string) string {
	text := rustHeading
	for i, symbol := range symbols {
		if full && strings.Contains(symbol, "::") {
			symbol += "::h0123456789abcdef"
		}
		if full {
			symbol = fmt.Sprintf("    0x55d1%02x - %s", i, symbol)
		}
		text += fmt.Sprintf("%4d: %s\n", i, symbol)
	}
	return text
}

func TestOutputAfterAStackIsNotPublished(t *testing.T) {
	const undefined = "a.c:1:2: runtime error: division by zero\n"
	reports := map[string]string{
		"a full backtrace":          backtrace(true, "core::panicking::panic", "m::parse", "m::main"),
		"a stripped one":            backtrace(true, "<unknown>", "<unknown>"),
		"a short one that was cut":  backtrace(false, "core::panicking::panic", "m::parse"),
		"a panic with no backtrace": "thread 'main' panicked at m.rs:3:5:\nboom\nnote: run with `RUST_BACKTRACE=1` environment variable to display a backtrace\n",
		"a Go panic":                nilPanic + goStack,
		"a Go panic in an init":     nilPanic + strings.Replace(goStack, "main.main", "a.example/db.init.0", 1),
		"UBSan with no stack":       undefined,
		"UBSan with no last line":   undefined + "#0 0x1 in a a.c:1\n#1 0x2 in main a.c:2\nworking\n",
	}
	for what, report := range reports {
		for _, output := range []string{
			"request %d: login ada password=sesame", "request %d: sesame", "%d: password=sesame", "%d: 0x7f - login with sesame",
			"connected at ada:sesame@db:543%d", "sesame failed at sesame/auth.rs:1%d",
			"db.sesame()\n\t/w/sesame.go:%d +0x1", "#%d 0x10 password=sesame", "#%d 0x10 in login sesame",
		} {
			for _, prefix := range []string{"", "job_1 | "} {
				text := report
				for i := range 5 {
					text += fmt.Sprintf(output+"\n", i)
				}
				clean, want := mustRead(t, report)
				log, got := mustRead(t, prefix+strings.ReplaceAll(text, "\n", "\n"+prefix))
				if !slices.Equal(got, want) || log.Faults[0].Text != clean.Faults[0].Text {
					t.Errorf("%s, then %q: got %q with the text %q", what, prefix+output, got, log.Faults[0].Text)
				}
			}
		}
	}
}

func TestOutputInsideABacktrace(t *testing.T) {
	for _, full := range []bool{false, true} {
		whole := backtrace(full, "core::panicking::panic", "m::parse", "<m::Row<fn() -> u8> as m::Read>::at::{{closure}}", "m::main")
		_, want := mustRead(t, whole)
		if _, got := mustRead(t, strings.Replace(whole, "   1:", "request 1: sesame\n1: two words\n   1:", 1)); !slices.Equal(got, want) {
			t.Errorf("between frames: got %q, want %q", got, want)
		}
		log, got := mustRead(t, strings.Replace(whole, "m::parse", "m::login password=sesame\nparse", 1))
		if len(got) != 1 || log.Faults[0].Err == nil {
			t.Errorf("inside a frame: got %q", got)
		}
	}
}

func TestShortAndFullBacktracesGiveOneName(t *testing.T) {
	want := []string{"panic m.rs:3 m::parse < [u8;_2]::Read::at < m::main"}
	for full, method := range map[bool]string{false: "<[u8; 2] as m::Read>::at", true: "<[u8; 2usize] as m[1f]::Read>::at"} {
		if _, got := mustRead(t, backtrace(full, "core::panicking::panic", "hashbrown::raw::grow", "m::parse", method, "m::main")); !slices.Equal(got, want) {
			t.Errorf("full is %t: got %q, want %q", full, got, want)
		}
	}
}

func TestRareRustSymbolsAreNotTakenForOtherOutput(t *testing.T) {
	for _, symbol := range []string{"m::delim::<'<'>", "m::delim::<'>'>", "m::\u0939\u093f\u0928\u094d"} {
		if log, names := mustRead(t, backtrace(false, "core::panicking::panic", symbol, "m::main")); len(names) != 1 || log.Faults[0].Err != nil {
			t.Errorf("a panic in %s gave %q", symbol, names)
		}
	}
}

func TestBothManglingsGiveATypeOneName(t *testing.T) {
	for want, symbols := range map[string][]string{
		"fn(usize)__u8":             {"fn(usize) -> u8", "fn(usize) .> u8"},
		"(u8,u16)":                  {"(u8, u16)", "(u8,u16)"},
		"&dyn_m::Next+m::Shareable": {"&dyn m::Next<u8, Item = u8> + m::Shareable", "&dyn m::Next<u8>+Item = u8+m::Shareable"},
	} {
		for _, symbol := range symbols {
			for _, source := range []string{"./m.rs", "/w/m.rs"} {
				_, got := mustRead(t, backtrace(false, "<"+symbol+" as m::P>::go\n at "+source+":3:5", "m::main"))
				if !slices.Equal(got, []string{"panic m.rs " + want + "::P::go < m::main"}) {
					t.Errorf("%s in %s: got %q", symbol, source, got)
				}
			}
		}
	}
}

func TestAnIncludedFileOfAnyNameIsARustFramesSource(t *testing.T) {
	for _, source := range []string{"./gen.in", "/w/out/gen.in", `.\gen.in`} {
		text := strings.Replace(backtrace(false, "m::made\n at "+source+":1:42", "m::main\n at ./m.rs:9:1"), "m.rs:3:5", "gen.in:1:42", 1)
		if _, got := mustRead(t, text); !slices.Equal(got, []string{"panic gen.in m::made < m::main"}) {
			t.Errorf("%s: got %q", source, got)
		}
	}
}

func TestALaterPanicIsLeftOutOnlyIfItFollowsFromTheFirst(t *testing.T) {
	const core = "library/core/src/panicking.rs:218:5"
	panicIn := func(function, site, message string) string {
		return "thread 'main' panicked at " + site + ":\n" + message + "\nstack backtrace:\n 0: m::" + function + "\n at ./m.rs:3:5\n 1: m::main\n at ./m.rs:9:1\nnote: Some details are omitted\n"
	}
	for _, c := range []struct {
		site, message string
		faults        int
	}{
		{"m.rs:3:5", "not implemented: Any", 2},
		{"m.rs:3:5", "called `Result::unwrap()` on an `Err` value: Any { .. }", 1},
		{core, "unsafe precondition(s) violated: slice::get_unchecked requires that the index is within the slice", 2},
		{core, "panic in a function that cannot unwind", 1},
		{core, "panic in a destructor during cleanup", 1},
	} {
		if _, got := mustRead(t, panicIn("first", "m.rs:3:5", "empty")+panicIn("second", c.site, c.message)); len(got) != c.faults || strings.Contains(got[len(got)-1], "refused") {
			t.Errorf("%q: got %q, want %d faults", c.message, got, c.faults)
		}
	}
}
