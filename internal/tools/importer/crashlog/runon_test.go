package crashlog

import (
	"strings"
	"testing"
)

func TestOutputThatRunsIntoALineIsNotPublished(t *testing.T) {
	const frames = "\n#0 0x4f in load /src/a.c:10:1|\n#1 0x5f in get (/bin/a+0x5f)|\n#2 0x6f in put /src/a.c:3|\n#3 0x7f in main /src/a.c:20|\n"
	for _, marked := range []string{
		"==1==ERROR: AddressSanitizer: SEGV on unknown address 0x0 (pc 0x1 bp 0x1 sp 0x1 T0)|" + frames,
		"==1==ERROR: AddressSanitizer: heap-use-after-free on address 0x1 at pc 0x1 bp 0x1 sp 0x1|" + frames,
		"==1==WARNING: MemorySanitizer: use-of-uninitialized-value|" + frames,
		"==1== ERROR: libFuzzer: deadly signal|" + frames,
		"panic: x\n\ngoroutine 1 [running]:\nmain.load(...)\n\t/src/a.go:10\nmain.main()\n\t|/src/a.go:20 +0x1d|\n",
	} {
		parts := strings.Split(marked, "|")
		clean, _ := mustRead(t, strings.Join(parts, ""))
		for i := 1; i < len(parts); i++ {
			for _, output := range []string{"token=plum", " token=plum", " the word is plum", "token=ab/plum"} {
				text := strings.Join(parts[:i], "") + output + strings.Join(parts[i:], "")
				if log, _ := mustRead(t, text); log.Faults[0].Name != clean.Faults[0].Name || strings.Contains(log.Faults[0].Text, "plum") {
					t.Errorf("%q gives %+v", text, log.Faults[0])
				}
			}
		}
	}
	for _, output := range []string{"token=plum", "Bearer plum"} {
		text := nilPanic + strings.Replace(goStack, "main.col", output+"main.col", 1)
		for _, text := range []string{text, prefixed(text, "12:00:0%d ")} {
			if _, got := mustRead(t, text); got[0] != "refused: "+errWrittenInto.Error() {
				t.Errorf("output before a function gives %q", got)
			}
		}
	}
}

func TestWhatOnlyLooksLikeOutputIsKept(t *testing.T) {
	const asan = "==1==ERROR: AddressSanitizer: "
	for text, want := range map[string]string{
		asan + "SEGV on 0x0\n#0 0x1 in main /run.08:41:11/a.cc:80/x.c:3\n":                        "SEGV x.c main",
		asan + "SEGV on 0x0\n#0 0x1 in main /src/x.c token=plum\n":                                "SEGV x.c main",
		asan + "bad parameters to __sanitizer_annotate:\n#0 0x1 in main x.c:3\n":                  "bad-parameters-to-__sanitizer_annotate x.c main",
		asan + "heap-use-after-free on something new (pid=7)\n#0 0x1 in main x.c:3\nSUMMARY: x\n": "heap-use-after-free x.c main",
		nilPanic + strings.Replace(goStack, "main.col", "type:.eq.main.key", 1):                   "nil-dereference main.go .eq.main.key < main.main",
	} {
		if _, got := mustRead(t, text); got[0] != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
