package crashlog

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestAWrappedHeadingHasTheSameRun(t *testing.T) {
	const start, stack = "==9==ERROR: AddressSanitizer: ", "\n#0 0x51 in main /w/b.c:5\n"
	for kind, rest := range map[string]string{
		"heap-use-after-free":    " on address 0x60 at pc 0x55 bp 0x7f sp 0x7e",
		"SEGV":                   " on unknown address 0x0 (pc 0x1 bp 0x2 sp 0x3 T4)",
		"attempting double-free": " on 0x60 in thread T4:",
	} {
		whole, _ := mustRead(t, start+kind+rest+stack)
		words := strings.Split(rest, " ")
		for i := 1; i < len(words); i++ {
			for _, between := range []string{" ", "\n"} {
				wrapped := start + kind + strings.Join(words[:i], " ") + "\n" + strings.Join(words[i:], between)
				if log, _ := mustRead(t, wrapped+stack); !slices.Equal(log.Faults[0].Runs, whole.Faults[0].Runs) {
					t.Errorf("%q has another run", wrapped)
				}
			}
		}
		if log, _ := mustRead(t, start+kind+rest+"\n(42)"+stack); !slices.Equal(log.Faults[0].Runs, whole.Faults[0].Runs) {
			t.Errorf("output after a whole heading of %s changes its run", kind)
		}
	}
}

func TestAWildJumpIsRefusedAsThat(t *testing.T) {
	const jump = "==1==ERROR: AddressSanitizer: SEGV on unknown address 0x41 (pc 0x41 bp 0x7f sp 0x7f T0)\n==1==Hint: PC is at a non-executable region. Maybe a wild jump?\n"
	for _, end := range []string{"AddressSanitizer:DEADLYSIGNAL\nAddressSanitizer: nested bug in the same thread, aborting.\n", "#0 0x41  (<unknown module>)\n", ""} {
		if _, got := mustRead(t, jump+end); !slices.Equal(got, []string{"refused: " + errWildJump.Error()}) {
			t.Errorf("with %q, got %q", end, got)
		}
	}
}

func TestALogWhoseOnlyCrashIsLeftOutSaysSo(t *testing.T) {
	for log, want := range map[string]string{
		"thread 'main' has overflowed its stack\n":  "stack overflows",
		`{"Action":"output","Output":"panic: x\n"}`: "JSON",
	} {
		if _, err := Read(strings.NewReader(log), Options{}); err == nil || errors.Is(err, ErrNoReport) || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", log, err)
		}
	}
}
