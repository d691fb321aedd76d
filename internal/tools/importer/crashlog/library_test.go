package crashlog

import (
	"slices"
	"strings"
	"testing"
)

func inXML(functions ...string) (frames []string) {
	for _, function := range functions {
		frames = append(frames, "in "+function+" (/lib/x86_64-linux-gnu/libxml2.so.2+0x10)")
	}
	return frames
}

var loadFrames = []string{"in load /w/a.c:1", "in main /w/a.c:2"}

func TestASharedLibrarysSymbolsAreNotThePrograms(t *testing.T) {
	deep := inXML("a", "b", "c", "d")
	wantName(t, crash(7, "SEGV", slices.Concat(deep, loadFrames)...), "SEGV a < b < c < load < main")
	wantName(t, crash(7, "SEGV", slices.Concat([]string{"(/lib/libxml2.so.2+0x1)"}, deep, loadFrames)...), "SEGV libxml2 < a < b < load < main")
	wantName(t, crash(7, "ABRT", slices.Concat(inXML("die", "log_fatal", "check_failed"), deep, loadFrames)...), "ABRT die < log_fatal < check_failed < a < b < c < load < main")
	wantName(t, crash(7, "ABRT", slices.Concat([]string{"in die /w/u.c:1"}, deep, loadFrames)...), "ABRT u.c die < a < b < c < load < main")
	wantName(t, crash(7, "SEGV", inXML("a", "b", "c", "main")...), "SEGV a < b < c < main")
}

func TestALeakWhoseStackEndsInALibraryIsRefused(t *testing.T) {
	leak := func(frames ...string) string {
		_, stack, _ := strings.Cut(crash(7, "", frames...), "\n")
		stack, _, _ = strings.Cut(stack, "SUMMARY")
		return "==7==ERROR: LeakSanitizer: detected memory leaks\n\nDirect leak of 8 byte(s) in 1 object(s) allocated from:\n" + stack
	}
	wantName(t, leak(inXML("a")...), "refused: "+errNoCaller.Error())
	wantName(t, leak("(/lib/libxml2.so.2+0x1)"), "refused: "+errNoCaller.Error())
	wantName(t, leak(append(inXML("a"), "in start_thread nptl/pthread_create.c:442")...), "memory-leak a")
	wantName(t, leak(append(inXML("a"), loadFrames...)...), "memory-leak a < load < main")
	const libc, loader = "(/lib/libc.so.6+0x1)", "(/lib64/ld-linux-x86-64.so.2+0x1)"
	for _, end := range [][]string{{libc, libc}, {loader, loader}, {"in _dl_init elf/dl-init.c:121", loader}, {"in exit stdlib/exit.c:1", "in _start (/w/app+0x1)"}} {
		wantName(t, leak(append(inXML("a"), end...)...), "memory-leak a")
	}
	wantName(t, leak(append(inXML("a"), libc)...), "refused: "+errNoCaller.Error())
}

func TestALogThatIsCutBeforeALibrarysCallersWarns(t *testing.T) {
	cut, _, _ := strings.Cut(crash(7, "SEGV", inXML("a", "b", "c", "d")...), "\nSUMMARY")
	if log, _ := mustRead(t, strings.TrimSpace(cut)); len(log.Warnings) != 1 {
		t.Errorf("warned %q", log.Warnings)
	}
}

func inJSON(functions ...string) (frames []string) {
	for _, function := range functions {
		frames = append(frames, "encoding/json."+function+" /go/src/encoding/json/x.go")
	}
	return frames
}

const jsonFrames = "x.go encoding/json.a < encoding/json.b < encoding/json.c"

func TestARecursionThroughALibraryIsNamedByTheProgramToo(t *testing.T) {
	overflow := func(cycle []string, from int) string {
		frames := append(slices.Repeat(cycle, 5)[from:], "main.save /w/m.go", "main.main /w/m.go")
		return strings.Replace(goCrash(frames...), nilPanic, "fatal error: stack overflow\n\n", 1)
	}
	library := inJSON("d", "b", "a", "c")
	for from := range library {
		wantName(t, overflow(append(inJSON("d", "b", "a", "c"), "main.User.Marshal /w/u.go"), from), "stack-overflow "+jsonFrames+" < main.User.Marshal")
		wantName(t, overflow(library, from), "stack-overflow "+jsonFrames+" < main.save < main.main")
	}
}

func TestAProgramHasOneNameWhereverItLies(t *testing.T) {
	for _, root := range []string{"/w/app/", "/w/vendor/app-1.2/", "/w/vendor/a.example/app/", "/go/pkg/mod/a.example/app@v1.2.0/"} {
		load, work := "a.example/app/db.load "+root+"db/db.go", "a.example/app/db.work "+root+"db/db.go"
		want := "nil-dereference " + jsonFrames + " < a.example/app/db.load < "
		wantName(t, goCrash(append(inJSON("a", "b", "c", "d"), load, "main.main "+root+"cmd/m.go")...), want+"main.main")
		wantName(t, goCrash(append(inJSON("a", "b", "c", "d"), load, work)...)+"created by main.main in goroutine 1\n", want+"a.example/app/db.work")
	}
	for _, root := range []string{"/w/app", "/w/vendor/app"} {
		at := "\n at " + root + "/src/x.rs:1:1"
		for caller, source := range map[string]string{"app::main": at, "fuzz::run": "\n at " + root + "/fuzz/targets/f.rs:1:1"} {
			wantName(t, backtrace(false, "app::a"+at, "app::b"+at, "app::c"+at, caller+source), "panic x.rs app::a < app::b < app::c < "+caller)
		}
	}
}

func TestAVendoredClosureThatWasInlinedIsTheLibrarys(t *testing.T) {
	const file = " /w/vendor/a.example/db/x.go"
	wantName(t, goCrash("main.f.Open.func1"+file, "a.example/db.b"+file, "a.example/db.c"+file, "main.main /w/m.go"),
		"nil-dereference x.go Open.func1 < a.example/db.b < a.example/db.c < main.main")
}

func TestAFetchedCrateNeverNamesAPanicAlone(t *testing.T) {
	for _, folder := range []string{"/h/.cargo/registry/src/index/db-1.0.0", "/c/registry/src/lab-0123456789abcdef/db-1.0.0", "/c/git/checkouts/db-0123456789abcdef/7dc2e8e", "/w/vendor/db"} {
		heading, at := "thread 'main' panicked at "+folder+"/src/x.rs:1:1:\nno\n", "\n at "+folder+"/src/x.rs:1:1"
		wantName(t, heading, "refused: "+errNoStack.Error())
		wantName(t, backtrace(false, "db::a"+at, "db::b"+at, "db::c"+at, "m::main\n at ./m.rs:9:1"), "panic x.rs db::a < db::b < db::c < m::main")
		wantName(t, heading+"stack backtrace:\n 0: db::a\n 1: db::b\n 2: db::c\n 3: db::d\n 4: m::load\n 5: m::main\n",
			"panic src/x.rs:1 db::a < db::b < db::c < db::d < m::load < m::main")
	}
}

func TestADependencysGoroutineHasOneNameVendoredOrNot(t *testing.T) {
	for _, folder := range []string{"/w/vendor/a.example/NAME/", "/go/pkg/mod/a.example/NAME@v1.0.0/"} {
		in := func(module, function string) string {
			return "a.example/" + module + "." + function + " " + strings.Replace(folder, "NAME", module, 1) + "x.go"
		}
		wantName(t, goCrash(in("db", "a"), in("db", "b"), in("db", "c"), in("db", "d"), in("pool", "work"))+"created by main.main in goroutine 1\n",
			"nil-dereference x.go a.example/db.a < a.example/db.b < a.example/db.c < a.example/pool.work")
	}
}

func TestAnInlinedCrateNamesTheSiteAndLeavesItsCallerThePrograms(t *testing.T) {
	for _, folder := range []string{"/c/registry/src/lab-0123456789abcdef/db-rs-1.0.0-rc.1", "/c/git/checkouts/db-rs-0123456789abcdef/7dc2e8e", "/w/vendor/db-rs"} {
		heading := "thread 'main' panicked at " + folder + "/src/x.rs:1:1:\nno\nstack backtrace:\n"
		wantName(t, heading+" 0: png::a\n 1: png::b\n 2: png::c\n 3: m::main\n", "panic db-rs/src/x.rs:1 png::a < png::b < png::c < m::main")
		wantName(t, heading+" 0: db::a\n 1: db::b\n 2: db::c\n 3: m::main\n", "panic src/x.rs:1 db::a < db::b < db::c < m::main")
	}
}

func TestACratesFolderMayHaveCapitals(t *testing.T) {
	wantName(t, "thread 'main' panicked at /c/registry/src/lab-0123456789abcdef/Inflector-0.11.4/src/x.rs:1:1:\nno\nstack backtrace:\n"+
		" 0: inflector::a\n 1: inflector::b\n 2: inflector::c\n 3: m::main\n", "panic src/x.rs:1 inflector::a < inflector::b < inflector::c < m::main")
}
