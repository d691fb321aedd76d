package crashlog

import (
	"slices"
	"strings"
	"testing"
)

const (
	nilPanic = "panic: runtime error: invalid memory address or nil pointer dereference\n[signal SIGSEGV: segmentation violation code=0x1 addr=0x0 pc=0x4]\n\n"
	goStack  = "goroutine 1 [running]:\nmain.col(...)\n\t/w/main.go:2\nmain.main()\n\t/w/main.go:3 +0x2\n"
)

func TestOtherOutputLeavesAGoPanicAsItIs(t *testing.T) {
	const whole = nilPanic + goStack
	clean, want := mustRead(t, whole)
	inside := func(line string) string { return strings.Replace(whole, "(...)\n", "(...)\n"+line+"\n", 1) }
	for what, text := range map[string]string{
		"a logged panic before":       "2031/03/04 panic: runtime error: index out of range [1] with length 0\n" + whole,
		"a logged fatal error before": "non fatal error: out of memory\n" + whole,
		"an unended line":             "parsing..." + whole,
		"a line inside a frame":       inside("INFO worker 3 is idle"),
		"a host and port":             inside("vault.internal:8200"),
		"a source":                    inside("INFO see /w/serve.go:88"),
		"a call":                      inside("INFO calling db.Close()"),
		"a prefix with no space":      prefixed(whole, "[12:00:0%d]"),
		"a stack that was asked for":  "goroutine 7 [running]:\nruntime/debug.Stack()\n\t/go/stack.go:1 +0x1\n" + whole,
		"a panic during the panic":    strings.Replace(whole, "\n[signal", "\n\tpanic: again\n[signal", 1),
	} {
		if log, got := mustRead(t, text); !slices.Equal(got, want) || log.Faults[0].Runs[0] != clean.Faults[0].Runs[0] {
			t.Errorf("%s: got %q, want %q and the same run", what, got, want)
		}
	}
}

func TestNoReportIsLostOrJoined(t *testing.T) {
	const (
		leaks = "==7==ERROR: LeakSanitizer: detected memory leaks\n"
		leak  = "Direct leak of 8 byte(s) in 1 object(s) allocated from:\n#0 0x1 in list a.c:3\nSUMMARY: AddressSanitizer: 8 byte(s) leaked in 1 allocation(s).\n"
		rust  = "thread 'main' panicked at src/row.rs:4:5:\nx\nstack backtrace:\n0: core::panicking::panic\n1: app::main\n"
		race  = "WARNING: ThreadSanitizer: data race (pid=7)\nWrite of size 4 at 0x1 by thread T1:\n#0 f a.c:3 (a+0x1)\n" +
			"Previous write of size 4 at 0x1 by thread T2:\n#0 g a.c:4 (a+0x2)\nLocation is global 'n' of size 4 at 0x1 (a+0x40)\n"
	)
	headless := "refused: " + errHeadless.Error()
	for text, want := range map[string][]string{
		"panic: \n\n" + goStack:      {"panic main.go main.col < main.main"},
		goStack + nilPanic + goStack: {headless, "nil-dereference main.go main.col < main.main"},
		nilPanic + strings.Replace(goStack, "main.col", "a.example/yaml%2ev3.(*Größe).Get", 1): {"nil-dereference main.go a.example/yaml%2ev3.Größe.Get < main.main"},
		nilPanic + strings.Replace(goStack, "main.col", "main.List[...].Get", 1):               {"nil-dereference main.go main.List.Get < main.main"},
		leak:                {headless},
		leaks + leak + leak: {"memory-leak a.c list", headless},
		rust + strings.Replace(rust, "row", "col", 1): {"panic src/row.rs:4 app::main", "panic src/col.rs:4 app::main"},
		prefixed(race, "#12 0.%d "):                   {"data-race a.c f / a.c g"},
	} {
		if _, got := mustRead(t, text); !slices.Equal(got, want) {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestTheStartOfALogHasNoRunThatTheWholeLacks(t *testing.T) {
	var reports []string
	for pid := range 1000 {
		one := crash(pid, "SEGV", "in main a.c:1")
		reports = append(reports, one+one)
	}
	whole, _ := mustRead(t, strings.Join(reports, ""))
	if len(whole.Faults) != 1 || len(whole.Faults[0].Runs) != 1000 || len(whole.Warnings) != 0 {
		t.Fatalf("got %d faults, the first with %d runs, and the warnings %q", len(whole.Faults), len(whole.Faults[0].Runs), whole.Warnings)
	}
	for _, n := range []int{2, 30, 256, 257, 512} {
		start, _ := mustRead(t, strings.Join(reports[:n], ""))
		if !slices.Equal(start.Faults[0].Runs, whole.Faults[0].Runs[:n]) {
			t.Errorf("the first %d reports have other runs than the whole log", n)
		}
	}
}
