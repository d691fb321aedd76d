package crashlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// goFrames takes each frame as its function and its file.
func goFrames(frames ...string) (stack string) {
	for _, f := range frames {
		function, file, _ := strings.Cut(f, " ")
		stack += function + "(0x1)\n\t" + file + ":5 +0x2\n"
	}
	return stack
}

const (
	anyPanic = "panic: x\n"
	running  = "\ngoroutine 1 [running]:\n"
	goMain   = "main.main /w/main.go"
)

func recovered(function string) string {
	return goFrames("runtime/debug.Stack /go/src/runtime/debug/stack.go", "main.guard /w/pool.go", "panic /go/src/runtime/panic.go", function+" /w/rows.go", "main.work /w/pool.go")
}

func TestAPanicThatIsRaisedAgainIsNamedByItsFirstStack(t *testing.T) {
	again := running + goFrames("main.wait /w/pool.go", goMain)
	unquoted, _ := mustRead(t, anyPanic+again)
	for _, function := range []string{"main.row", "main.name"} {
		want := []string{"panic rows.go " + function + " < main.work"}
		log, got := mustRead(t, anyPanic+recovered(function)+again)
		if !slices.Equal(got, want) || !strings.Contains(log.Faults[0].Text, function) || log.Faults[0].Runs[0] != unquoted.Faults[0].Runs[0] {
			t.Errorf("got %+v, want %q and the run of its second stack", log.Faults, want)
		}
		if _, got := mustRead(t, anyPanic+running+recovered(function)+again); !slices.Equal(got, want) {
			t.Errorf("with its goroutine quoted too, got %q", got)
		}
	}
}

func TestAStackOfGosOwnPackagesNamesNoBug(t *testing.T) {
	log := anyPanic + running + goFrames("net/http.(*timeoutHandler).ServeHTTP /go/src/net/http/server.go", "net/http.(*conn).serve /go/src/net/http/server.go")
	if _, got := mustRead(t, log); got[0] != "refused: "+errOnlyGo.Error() {
		t.Errorf("got %q", got)
	}
	if read, err := Read(strings.NewReader(log), Options{Own: []string{"net/http"}}); err != nil || read.Faults[0].Err != nil {
		t.Errorf("with --own, got %+v, %v", read, err)
	}
}

func TestGosOwnCallersAreLeftOutOfAName(t *testing.T) {
	for _, caller := range []string{"array", "object"} {
		stack := goFrames("text/tabwriter.f /go/src/text/tabwriter/t.go", "main.Unmarshal /w/row.go", "encoding/json."+caller+" /go/src/encoding/json/decode.go", goMain)
		if _, got := mustRead(t, anyPanic+running+stack); got[0] != "panic t.go text/tabwriter.f < main.Unmarshal < main.main" {
			t.Errorf("got %q", got)
		}
	}
}

func TestARangeBodyIsNotNamedByItsInliner(t *testing.T) {
	for plain, debug := range map[string]string{"main.main.Iter-range3": "a.example/tlv.Iter-range1", "main.main.Iter.func4-range2": "a.example/tlv.Iter.func1-range1"} {
		_, got := mustRead(t, anyPanic+running+goFrames(plain+" /w/tlv.go", goMain))
		if _, want := mustRead(t, anyPanic+running+goFrames(debug+" /w/tlv.go", goMain)); !slices.Equal(got, want) {
			t.Errorf("the builds give %q and %q", got, want)
		}
	}
}

// A report that an earlier release imported must keep its run, or its copy would count.
func wantRun(t *testing.T, text, want string) {
	t.Helper()
	if log, _ := mustRead(t, text); fmt.Sprintf("%x", log.Faults[0].FirstReport())[:12] != want {
		t.Errorf("the run is %x, and release 0.6.0 gave %s", log.Faults[0].FirstReport(), want)
	}
}

func TestADeadlockInABubbleIsNamedByItsGoroutines(t *testing.T) {
	test := running + goFrames("testing/synctest.Test /go/src/testing/synctest/synctest.go", "mill.TestPipe /w/mill_test.go") + "created by testing.(*T).Run\n"
	stuck := func(function string) string {
		return "\ngoroutine 9 [chan send (durable), synctest bubble 1]:\n" + goFrames(function+" /w/cache.go")
	}
	const blocked, remain = "panic: deadlock: all goroutines in bubble are blocked [recovered, repanicked]\n", "panic: deadlock: main bubble goroutine has exited but blocked goroutines remain\n"
	const former = "panic mill_test.go mill.TestPipe"
	wantNames(t, blocked+test+stuck("mill.flush"), "deadlock cache.go mill.flush / mill_test.go mill.TestPipe", former)
	wantNames(t, remain+test+stuck("mill.next"), "deadlock cache.go mill.next / mill_test.go mill.TestPipe", former)
	outside := "\ngoroutine 6 [chan receive]:\n" + goFrames("mill.TestTitle /w/mill_test.go")
	wantNames(t, blocked+test+outside+stuck("mill.flush"), "deadlock cache.go mill.flush / mill_test.go mill.TestPipe", former)
	wantRun(t, blocked+test+stuck("mill.flush"), "86464d8769f3")
}

func TestGoRunsOutOfMemoryUnderOneName(t *testing.T) {
	stack := running + goFrames("main.grow /w/row.go", goMain)
	const want, former = "out-of-memory row.go main.grow < main.main", "runtime row.go main.grow < main.main"
	wantNames(t, "fatal error: out of memory\n"+stack, want, "")
	wantNames(t, "fatal error: runtime: out of memory\n"+stack, want, former)
	wantNames(t, "fatal error: runtime: cannot allocate memory\n"+stack, want, former)
	wantRun(t, "fatal error: runtime: out of memory\n"+stack, "0ae7bc5fdd4f")
}

func TestACrashBeneathCgoIsNamedByItsAddress(t *testing.T) {
	const said, former = "\nsignal arrived during cgo execution\n", "SEGV png.go main.Decode < main.main"
	stack := "\ngoroutine 1 [syscall]:\n" + goFrames("runtime.cgocall /go/src/runtime/cgocall.go", "main.Decode /w/png.go", goMain)
	for _, pc := range []string{"0x47e2a1", "0x47e2c8"} {
		text := "SIGSEGV: segmentation violation\nPC=" + pc + " m=0 sigcode=1 addr=0x4" + said + stack
		wantNames(t, text, "SEGV png.go cgo+"+pc+" < main.Decode < main.main", former)
		if log, _ := mustRead(t, text); len(log.Warnings) != 1 {
			t.Errorf("it warned %q", log.Warnings)
		}
		older := "fatal error: unexpected signal during runtime execution\n[signal SIGSEGV: segmentation violation code=0x1 addr=0x4 pc=" + pc + "]\n" + stack
		if _, got := mustRead(t, older); !strings.Contains(got[0], pc) {
			t.Errorf("as older releases of Go print it, got %q", got)
		}
	}
	inGo := anyPanic + "[signal SIGSEGV: segmentation violation code=0x1 addr=0x4 pc=0x47e2a1]\n" + running + goFrames(goMain)
	wantNames(t, inGo, "panic main.go main.main", "")
}

func TestWhichRunsBeneathCgoMeet(t *testing.T) {
	const stack = "\nsignal arrived during cgo execution\n\ngoroutine 1 [syscall]:\n"
	const first, second = "0x7f31a2c4e10b", "0x7f9be017310b" // one instruction, in two runs
	fault := func(pc, address string) string {
		return "SIGSEGV: segmentation violation\nPC=" + pc + " m=0 sigcode=1 addr=" + address
	}
	abort := func(pc, said string) string { return said + "\nSIGABRT: abort\nPC=" + pc + " m=0 sigcode=0" }
	failed := func(place string) string { return "png: " + place + ": read: Assertion `n > 0' failed." }
	for _, c := range []struct {
		one, other string
		meet       bool
	}{
		{fault(first, "0x4"), fault(second, "0x4"), true},
		{fault(first, "0x4"), fault("0x7f9be0173120", "0x4"), false},
		{fault(first, "0x8"), fault(second, "0x18"), false},
		{fault(first, "0x0"), fault(second, "0x0"), false},
		{abort(first, failed("/a/row.c:4")), abort(second, failed("/b/row.c:4")), true},
		{abort(first, failed("row.c:4")), abort(first, failed("row.c:9")), false},
		{abort(first, failed("malloc.c:2617")), abort(second, failed("malloc.c:2617")), false},
		{abort(first, "free(): invalid pointer"), abort(second, "free(): invalid pointer"), false},
	} {
		_, one := mustRead(t, c.one+stack+goFrames(goMain))
		_, other := mustRead(t, c.other+stack+goFrames(goMain))
		if strings.HasPrefix(one[0], "refused") || (one[0] == other[0]) != c.meet {
			t.Errorf("%q and %q gave %q and %q", c.one, c.other, one, other)
		}
	}
}
