package crashlog

import (
	"os"
	"slices"
	"strings"
	"testing"
)

func TestATextSaysWhoFreedTheMemoryAndLeavesOutStartUp(t *testing.T) {
	whole, err := os.ReadFile("testdata/clang-twice.txt")
	if err != nil {
		t.Fatal(err)
	}
	faultOf := func(text string) Fault {
		log, err := Read(strings.NewReader(text), Options{})
		if err != nil {
			t.Fatal(err)
		}
		return log.Faults[0]
	}
	const want = `#2 in main /srv/ci/job-81/png/src/crash.cc:31:13
located 0 bytes inside of 8-byte region
freed by thread T0
#0 in free.part.0 /build/compiler-rt/lib/asan/asan_malloc_linux.cpp:51:3
#1 in png::twice() /srv/ci/job-81/png/src/crash.cc:14:45
#2 in main /srv/ci/job-81/png/src/crash.cc:31:13
previously allocated by thread T0
#0 in malloc /build/compiler-rt/lib/asan/asan_malloc_linux.cpp:67:3
#1 in png::twice() /srv/ci/job-81/png/src/crash.cc:14:34
#2 in main /srv/ci/job-81/png/src/crash.cc:31:13`
	fault := faultOf(strings.Replace(string(whole), "freed by thread T0 here:", "sesame freed by thread T0 here: sesame\nsesame", 1))
	if !strings.HasSuffix(fault.Text, want) {
		t.Errorf("the text is:\n%s", fault.Text)
	}
	if pasted := faultOf(strings.ReplaceAll(string(whole), " ", "\u00a0")); pasted.Text != fault.Text {
		t.Errorf("with no-break spaces the text is:\n%s", pasted.Text)
	}
	start, _, _ := strings.Cut(string(whole), "\n\n")
	if cut := faultOf(start); !slices.Contains(cut.FormerNames[cut.FirstReport()], fault.Name) || !slices.Contains(fault.Runs, cut.FirstReport()) {
		t.Error("a copy without the later stacks would not be sent to the whole log's finding, under its run")
	}
}

func TestThreadSanitizersPreviousWriteIsTheFree(t *testing.T) {
	const former = "heap-use-after-free READ row.c at < main"
	for _, freer := range []string{"reset", "drop_name"} {
		text := `WARNING: ThreadSanitizer: heap-use-after-free (pid=7)
  Read of size 1 at 0x7b0400000001 by main thread:
    #0 at /w/row.c:5 (png+0x11e1)
    #1 main /w/row.c:6 (png+0x1271)

  Previous write of size 8 at 0x7b0400000000 by thread T1:
    #0 free ../../../../src/libsanitizer/tsan/tsan_interceptors_posix.cpp:706 (libtsan.so.2+0x47e82)
    #1 ` + freer + ` /w/tab.c:2 (png+0x12c1)

  Thread T1 (tid=9, finished) created by main thread at:
`
		for _, summary := range []string{"", "SUMMARY: ThreadSanitizer: heap-use-after-free /w/row.c:5 in at\n"} {
			wantNames(t, text+summary, former+", freed in tab.c "+freer, former)
		}
	}
}
