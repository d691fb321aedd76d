package crashlog

import (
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
