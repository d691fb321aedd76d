package crashlog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
)

// wantNames checks the present name of a log's one fault, and those that earlier releases gave it if they were others, joined by " | ".
func wantNames(t *testing.T, text, want, former string) {
	t.Helper()
	log, got := mustRead(t, text)
	if !slices.Equal(got, []string{want}) {
		t.Fatalf("%q: got %q, want %q", text, got, want)
	}
	if fault := log.Faults[0]; strings.Join(fault.FormerNames[fault.FirstReport()], " | ") != former {
		t.Errorf("%s was %q, not %q", want, fault.FormerNames, former)
	}
}

func inFile(file string, functions ...string) (frames []string) {
	for _, function := range functions {
		frames = append(frames, "in "+function+" /w/"+file+":3")
	}
	return frames
}

func TestANameGoesOnUntilItLeavesTheTopFramesFile(t *testing.T) {
	const three = "SEGV util.c u8 < u16 < varint"
	helpers, callers := inFile("util.c", "u8", "u16", "varint"), inFile("png.c", "header", "load", "main")
	wantNames(t, crash(7, "SEGV", slices.Concat(helpers, callers)...), three+" < header", three)
	wantNames(t, crash(7, "SEGV", slices.Concat(helpers[1:], callers)...), "SEGV util.c u16 < varint < header", "")
	wantNames(t, crash(7, "SEGV", slices.Concat(helpers, inFile("util.c", "a", "b", "c", "d"))...), three+" < a < b < c", three)
	for depth := range 4 {
		nested := slices.Repeat(inFile("util.c", "list", "value"), depth+1)
		wantNames(t, crash(7, "SEGV", slices.Concat(helpers, nested, callers)...), three+" < list < value < header", three)
	}
	cut, _, _ := strings.Cut(crash(7, "SEGV", inFile("util.c", "u8", "u16", "varint", "list")...), "\nSUMMARY")
	if log, _ := mustRead(t, cut); len(log.Warnings) != 1 {
		t.Errorf("a log that is cut among its helpers warned %q", log.Warnings)
	}
}

func TestALongNameFitsASubjectAndStillTellsBugsApart(t *testing.T) {
	long := strings.Repeat("é", 150)
	bug := func(caller string) string {
		return crash(7, "SEGV", inFile("a.c", long+"a", long+"b", long+"c", long+"d", caller)...)
	}
	if _, got := mustRead(t, bug("header")+bug("palette")); len(got) != 2 || len(got[0]) > claim.MaxSubject-200 {
		t.Errorf("got %q", got)
	}
}

func TestANameSaysWhoFreedOrAllocatedTheMemory(t *testing.T) {
	const fault = "heap-use-after-free row.c at < main"
	withStack := func(log, title string, frames ...string) string {
		_, stack, _ := strings.Cut(crash(7, "", frames...), "\n")
		stack, _, _ = strings.Cut(stack, "SUMMARY")
		return strings.Replace(log, "SUMMARY", title+" by thread T0 here:\n"+stack+"SUMMARY", 1)
	}
	log, entry := crash(7, "heap-use-after-free", "in at /w/row.c:1", "in main /w/m.c:2"), "in main /w/m.c:1"
	freed := withStack(log, "freed", "in free (/w/app+0x1)", "in xfree /w/util.c:1", "in reset /w/png.c:1", "in load /w/png.c:2", entry)
	wantNames(t, freed, fault+", freed in util.c xfree < reset", fault)
	wantNames(t, withStack(freed, "previously allocated", "in make /w/png.c:1", entry), fault+", freed in util.c xfree < reset", fault)
	wantNames(t, withStack(log, "allocated", "in make /w/png.c:1", entry), fault+", allocated in png.c make < main", fault)
	wantNames(t, withStack(log, "freed", "in at /w/row.c:1", entry), fault, "")
}

func TestALocalFunctionKeepsItsClassOrAnUnusualNamespace(t *testing.T) {
	const anonymous = "(anonymous namespace)::"
	for signature, want := range map[string]string{
		anonymous + "Reader::get(int)":                           "Reader::get",
		"png::" + anonymous + "writer::get(int)":                 "writer::get",
		anonymous + "Box<int>::get(int) const":                   "Box::get",
		"png::load(int)::local::get()":                           "local::get",
		"png::Row::get(" + anonymous + "Key)":                    "Row::get",
		"png::" + anonymous + "get(int)":                         "get",
		"tga::get(int)":                                          "tga::get",
		"a::get(int)":                                            "get",
		"tga::" + anonymous + "get(int)":                         "tga::get",
		"png::get(" + anonymous + "Key)":                         "get",
		"png::load(int)::{lambda(int)#1}::operator()(int) const": "operator()",
	} {
		wantName(t, crash(7, "SEGV", "in "+signature+" /w/a.cc:2", "in main /w/a.cc:9"), "SEGV a.cc "+want+" < main")
	}
}

func TestADependencyHasOneNameWhereverItWasBuiltFrom(t *testing.T) {
	for _, project := range []string{"viewer", "git.example/org/db"} {
		for depth := 1; depth <= 7; depth++ {
			names := map[string]bool{}
			for _, folders := range [][2]string{{"/go/pkg/mod/a.example/db@v1.2.0", "/h/.cargo/registry/src/index/db-1.0.0"}, {"/w/db", "/w/db"}} {
				var goFrames, rustFrames []string
				for i := range depth {
					goFrames = append(goFrames, fmt.Sprintf("a.example/db.f%d %s/x%d.go", i, folders[0], i/4))
					rustFrames = append(rustFrames, fmt.Sprintf("db::f%d\n at %s/src/x%d.rs:1:1", i, folders[1], i/4))
				}
				for _, caller := range []string{"load", "run", "main"} {
					goFrames, rustFrames = append(goFrames, "main."+caller+" /w/app/m.go"), append(rustFrames, "m::"+caller+"\n at ./m.rs:9:1")
				}
				for _, text := range []string{goCrash(goFrames...), backtrace(false, rustFrames...)} {
					name := readWith(t, text, Options{Project: project}).Name
					if names[name] = true; strings.HasSuffix(name, "main") != (project == "viewer") {
						t.Errorf("in %s, got %q", project, name)
					}
				}
			}
			if len(names) != 2 {
				t.Errorf("a panic of Go and one of Rust have the names %v", names)
			}
		}
	}
}

func TestTheRuntimesPanicsHaveKindsOfTheirOwn(t *testing.T) {
	for message, kind := range map[string]string{
		"assignment to entry in nil map":                      "assignment-to-entry-in-nil-map",
		"close of closed channel [recovered]":                 "close-of-closed-channel",
		"close of nil channel":                                "close-of-nil-channel",
		"send on closed channel":                              "send-on-closed-channel",
		"interface conversion: interface {} is sesame, not T": "interface-conversion",
		"sync: negative WaitGroup counter":                    "sync-negative-WaitGroup-counter",
	} {
		log := "panic: " + message + "\n" + running + goFrames(goMain)
		wantNames(t, log, kind+" main.go main.main", "panic main.go main.main")
		if text := readWith(t, log, Options{}).Text; strings.Contains(text, "sesame") {
			t.Errorf("the text is %q", text)
		}
	}
}

func TestAGoroutineWithLabelsNamesItsPanic(t *testing.T) {
	bystander := "\ngoroutine 1 [chan receive]:\n" + goFrames("main.serve /w/serve.go", goMain)
	for _, labels := range []string{" {method: /shop.Cart/Get}", ` {"a b": "[c]", d: e}`} {
		log := anyPanic + "\ngoroutine 8 [running]" + labels + ":\n" + goFrames("main.price /w/price.go") + "created by main.serve in goroutine 1\n"
		wantNames(t, log, "panic price.go main.price", "")
		wantNames(t, log+bystander, "panic price.go main.price", "panic serve.go main.serve < main.main")
	}
}

func TestAHangIsNamedByAllTheProgramsGoroutines(t *testing.T) {
	const asleep = "fatal error: all goroutines are asleep - deadlock!\n"
	goroutine := func(number int, frames ...string) string {
		return fmt.Sprintf("\ngoroutine %d [chan send]:\n%screated by main.main in goroutine 1\n\t/w/main.go:3 +0x1\n", number, goFrames(frames...))
	}
	waits, flush, queue := goroutine(1, goMain), "main.flush /w/cache.go", "main.queue /w/queue.go"
	const both = "deadlock cache.go main.flush / main.go main.main / queue.go main.queue"
	wantNames(t, asleep+waits, "deadlock main.go main.main", "")
	wantNames(t, strings.Replace(asleep, "-", "\u2013", 1)+waits, "deadlock main.go main.main", "")
	wantNames(t, asleep+waits+goroutine(7, flush)+goroutine(8, queue), both, "deadlock main.go main.main")
	wantNames(t, asleep+waits+goroutine(5, queue)+goroutine(6, flush)+goroutine(7, queue)+goroutine(8, queue)+"exit status 2\n"+goroutine(9, "main.other /w/o.go"), both, "deadlock main.go main.main")

	const testing = " /go/src/testing/testing.go"
	runner := goroutine(1, "testing.(*T).Run"+testing, "testing.tRunner"+testing, "main.main _testmain.go") +
		goroutine(6, "net/http.(*Server).Serve /go/src/net/http/server.go") + goroutine(7, flush, "testing.tRunner"+testing)
	wantNames(t, asleep+runner, "deadlock cache.go main.flush", "")
	alarm := "panic: test timed out after 2s\n\trunning tests:\n\t\tTestFlush (2s)\n\ngoroutine 17 [running]:\n" + goFrames("testing.(*M).startAlarm.func1"+testing)
	wantNames(t, alarm+runner, "timeout cache.go main.flush", "")

	if one, other := readWith(t, asleep+waits+goroutine(7, flush), Options{}), readWith(t, asleep+waits+goroutine(7, queue), Options{}); one.Runs[0] == other.Runs[0] {
		t.Error("two deadlocks have one run")
	}
}

func TestAPanicThatPassesOnAnotherIsNoBug(t *testing.T) {
	const unwrap = "called `Result::unwrap()` on an `Err` value: "
	first := backtrace(false, "m::header\n at ./header.rs:2:1") + "note: Some details are omitted\n"
	for message, alone := range map[string]bool{
		"a scoped thread panicked":                   false,
		unwrap + "Any { .. }":                        false,
		"the worker failed: Any { .. }":              false,
		unwrap + "PoisonError { .. }":                false,
		unwrap + `JoinError::Panic(Id(9), "x", ...)`: false,
		"Once instance has previously been poisoned": false,
		unwrap + "RecvError":                         true,
	} {
		again := strings.Replace(backtrace(false, "m::main\n at ./m.rs:9:1"), "boom", message, 1)
		if log, got := mustRead(t, first+again); !slices.Equal(got, []string{"panic header.rs m::header"}) || len(log.Warnings) > 0 != alone {
			t.Errorf("%s: got %q and warned %q", message, got, log.Warnings)
		}
		if fault := readWith(t, again, Options{}); (fault.Err == nil) != alone {
			t.Errorf("%s, alone: got %+v", message, fault)
		}
	}
}

func TestAnUncaughtExceptionIsNamedByItsType(t *testing.T) {
	abort := func(call string) string {
		return crash(7, "ABRT", "in abort", "in "+call+" (/lib/libstdc++.so.6+0x1)", "in main /w/a.cc:9")
	}
	gnu := func(name, what string) string {
		return "terminate called after throwing an instance of '" + name + "'\n  what():  " + what + "\nAddressSanitizer:DEADLYSIGNAL\n"
	}
	for _, words := range []string{gnu("std::ios_base::failure[abi:cxx11]", "x"), "libc++abi: terminating due to uncaught exception of type std::__1::ios_base::failure: x\n"} {
		wantNames(t, words+abort("__cxa_throw"), "ABRT std::ios_base::failure a.cc main", "ABRT a.cc main")
	}
	var log string
	for _, what := range []string{"sesame at 1", "sesame at 20", "bad palette"} {
		log += gnu("std::runtime_error", what) + abort("__cxa_rethrow")
	}
	_, got := mustRead(t, log+gnu("Bad", "bad palette")+abort("__cxa_rethrow")+abort("die"))
	if len(got) != 4 || got[3] != "ABRT a.cc main" || strings.Contains(fmt.Sprint(got), "sesame") {
		t.Errorf("got %q", got)
	}
}

// Bug 8604. With v0 mangling an impl in the trait's file looks like a method that the trait provides, and the type must stay.
func TestEachImplOfATraitHasItsOwnNameInBothManglings(t *testing.T) {
	for _, c := range []struct{ file, older, v0, want string }{
		{"decode.rs", "<pic::Png as pic::Decode>::header", "<pic::Png as pic::Decode>::header", "pic::Png::Decode::header"},
		{"decode.rs", "<pic::Gif as pic::Decode>::header", "<pic::Gif as pic::Decode>::header", "pic::Gif::Decode::header"},
		{"png.rs", "<pic::Png as pic::Decode>::header", "<pic::Png as pic::Decode>::header", "pic::Png::Decode::header"},
		{"lib.rs", "<pic::Gif as pic::Decode>::header", "<pic::Gif as pic::Decode>::header", "pic::Gif::Decode::header"},
		{"decode.rs", "<u8 as pic::Decode>::header", "<u8 as pic::Decode>::header", "u8::Decode::header"},
	} {
		for _, symbol := range []string{c.older, c.v0} {
			wantName(t, backtrace(false, symbol+"\n at ./src/"+c.file+":7:9", "pic::main\n at ./src/main.rs:9:1"), "panic "+baseName(c.file)+" "+c.want+" < pic::main")
		}
	}
}

func TestAnIndirectLeakIsImportedOrNamed(t *testing.T) {
	leak := func(kind string, functions ...string) string {
		_, stack, _ := strings.Cut(crash(7, "", inFile("a.c", functions...)...), "\n")
		stack, _, _ = strings.Cut(stack, "SUMMARY")
		return kind + " leak of 8 byte(s) in 1 object(s) allocated from:\n" + stack
	}
	const start, end = "==7==ERROR: LeakSanitizer: detected memory leaks\n", "SUMMARY: AddressSanitizer: 16 byte(s) leaked in 2 allocation(s).\n"
	direct, cycle, item := leak("Direct", "list", "load", "main"), leak("Indirect", "link", "main"), leak("Indirect", "item", "load", "main")
	if _, got := mustRead(t, start+cycle+end); !slices.Equal(got, []string{"memory-leak a.c link < main"}) {
		t.Errorf("a cycle alone gave %q", got)
	}
	log, got := mustRead(t, start+direct+item+cycle+item+end)
	if !slices.Equal(got, []string{"memory-leak a.c list < load < main"}) {
		t.Errorf("got %q, though the direct leak may hold both others", got)
	}
	if len(log.Warnings) != 2 || !strings.Contains(log.Warnings[0], "indirect leak") {
		t.Errorf("it warned %q", log.Warnings)
	}
}

func TestALogThatEndsBeforeItSaysWhoFreedMeetsNoOtherRun(t *testing.T) {
	for _, name := range []string{"gcc-thread", "clang-twice"} {
		text := saved(t, name)
		whole, _ := mustRead(t, text)
		freed := strings.Index(text, "freed by thread")
		for _, end := range []int{freed, freed + strings.Index(text[freed:], "#1")} {
			another := regexp.MustCompile(`==[0-9]+==`).ReplaceAllString(text[:end], "==7==")
			log, got := mustRead(t, text[:end])
			if _, other := mustRead(t, another); got[0] == other[0] || len(log.Warnings) != 1 {
				t.Errorf("%s: two runs gave %q and %q, and warned %q", name, got, other, log.Warnings)
			}
			if log.Faults[0].FirstReport() != whole.Faults[0].FirstReport() {
				t.Errorf("%s: a cut copy has another run", name)
			}
		}
	}
	const cutLeak = "==7==ERROR: LeakSanitizer: detected memory leaks\nDirect leak of 8 byte(s) in 1 object(s) allocated from:\n#0 0x1 in list a.c:3\n"
	if log, _ := mustRead(t, cutLeak); len(log.Warnings) != 1 {
		t.Errorf("a leak that is cut short warned %q", log.Warnings)
	}
}
