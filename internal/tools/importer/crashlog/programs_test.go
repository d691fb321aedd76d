package crashlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// programs has what an analyst would call the bugs of each program. After "|" comes the second build's name, where its log says something else.
var programs = map[string][]string{
	"mill": {
		"ABRT mill.c weigh < run < main",
		"heap-buffer-overflow WRITE mill.c label < run < main|ABRT mill.c label < run < main", // _FORTIFY_SOURCE stops it first
		"use-of-uninitialized-value mill.c sift < run < main",
		"data-race mill.c count / mill.c fill",
		"data-race mill.c drain / mill.c fill",
		"lock-order-inversion mill.c open_first / mill.c turn_first",
		"ABRT mill.c weigh < run < LLVMFuzzerTestOneInput",
		"timeout mill.c spin < run < LLVMFuzzerTestOneInput",
		"out-of-memory mill.c hoard < run < LLVMFuzzerTestOneInput",
		"fuzz-target-exited mill.c leave < run < LLVMFuzzerTestOneInput",
	},
	"kiln": {
		"heap-use-after-free READ kiln.cc find_pot < main, freed in kiln.cc gone < main",
		"heap-use-after-free READ kiln.cc find_lid < main, freed in kiln.cc gone < main",
		"ABRT kiln.cc heat < main",
		"ABRT kiln.cc cool < main",
		"ABRT std::out_of_range kiln.cc pick < main",
		"memory-leak kiln.cc fill < stock < main|memory-leak kiln.cc Rack::fill < stock < main",
	},
	"vat": {
		"heap-buffer-overflow READ z.c parse_name < main",
		"heap-buffer-overflow READ z.c inflate_row < main",
		"heap-buffer-overflow READ proc.c read_maps < main",
		"heap-buffer-overflow READ net.c parse_route < main",
		"heap-buffer-overflow READ vat.c send < main",
		"heap-buffer-overflow READ vat.c recv < main",
		"heap-buffer-overflow READ vat.c wrap_free < main",
		"out-of-memory vat.c hoard < main",
		"heap-buffer-overflow WRITE vat.c title < main",
		"heap-buffer-overflow WRITE vat.c fetch < main",
		"ABRT vat.c weigh < main",
		"heap-buffer-overflow READ vat.c order < rank < main",
		"SEGV vat.c closef < main",
		"heap-use-after-free READ vat.c show < main",
	},
	"urn": {
		"heap-buffer-overflow READ urn.cc peek < main",
		"heap-buffer-overflow READ urn.cc get < main|heap-buffer-overflow READ urn.cc Reader::get < main",
		"heap-buffer-overflow READ urn.cc read < main|heap-buffer-overflow READ urn.cc Reader::read < main",
		"heap-buffer-overflow READ urn.cc recv < main|heap-buffer-overflow READ urn.cc Reader::recv < main",
		"heap-buffer-overflow READ urn.cc operator[] < main|heap-buffer-overflow READ urn.cc Reader::operator[] < main",
		"heap-buffer-overflow WRITE urn.cc ~Lid < main|heap-buffer-overflow WRITE urn.cc Lid::~Lid < main",
		"heap-buffer-overflow READ urn.cc pick < main",
		"heap-buffer-overflow READ urn.cc urn::Row::at < main",
		"heap-buffer-overflow READ urn.cc urn::Col::at < main",
		"heap-buffer-overflow READ urn.cc operator() < decode < main",
		"heap-buffer-overflow READ urn.cc operator():24 < viafn < main",
		"heap-buffer-overflow WRITE urn.cc operator():26",
		"heap-buffer-overflow READ urn.cc go < local < main|heap-buffer-overflow READ urn.cc In::go < local < main",
		"heap-buffer-overflow READ urn.cc urn::Both::run < main",
		"out-of-memory urn.cc huge < main",
		"heap-buffer-overflow READ urn.cc operator():49 < ptr < main",
	},
	"loom": {
		"index-out-of-bounds loom.rs loom::Warp::at < loom::main",
		"heap-buffer-overflow READ loom.rs loom::Warp::Thread::pull < loom::main",
		"heap-use-after-free READ loom.rs loom::dye::closure < loom::dye < loom::main",
		"memory-leak loom.rs loom::spool < loom::main",
		"index-out-of-bounds loom.rs loom::Weft::at < loom::main",
		"unwrap-failed loom.rs loom::knot < loom::main",
	},
	"forge": {
		"index-out-of-range forge.go main.anvil.strike < main.run < main.main",
		"nil-dereference forge.go main.anvil.strike < main.run < main.main",
		"integer-divide-by-zero forge.go main.share < main.run < main.main",
		"panic forge.go main.temper < main.run < main.main",
		"stack-overflow forge.go main.bend < main.fold",
		"heap-buffer-overflow WRITE forge.go quench",
		"heap-use-after-free WRITE forge.go main.reuse",
		"data-race forge.go main.gauge / forge.go main.stoke",
		"index-out-of-range forge.go main.anvil.strike < main.run < main.LLVMFuzzerTestOneInput",
	},
}

func TestTwoBuildsOfEachLanguage(t *testing.T) {
	runs := map[[32]byte]bool{}
	for program, bugs := range programs {
		for i, build := range []string{"-a", "-b"} {
			var want []string
			for _, bug := range bugs {
				names := strings.Split(bug, "|")
				want = append(want, names[i%len(names)])
			}
			log, got := mustRead(t, saved(t, program+build))
			if !slices.Equal(got, want) || len(log.Warnings) > 0 {
				t.Errorf("%s%s: got\n%s\n%q", program, build, strings.Join(got, "\n"), log.Warnings)
			}
			for _, fault := range log.Faults {
				if runs[fault.Runs[0]] {
					t.Errorf("%s%s: %s has another report's run", program, build, fault.Name)
				}
				runs[fault.Runs[0]] = true
			}
		}
	}
}

func TestGccAndClangAgreeOnUndefinedBehaviour(t *testing.T) {
	_, gcc := mustRead(t, saved(t, "ub-a"))
	_, clang := mustRead(t, saved(t, "ub-b"))
	if len(gcc) != 20 || !slices.Equal(gcc, clang) || strings.Contains(fmt.Sprint(gcc), "refused") {
		t.Errorf("20 bugs gave %q\nand %q", gcc, clang)
	}
}

func prefixed(text, format string) string {
	var copied strings.Builder
	for i, line := range strings.Split(text, "\n") {
		fmt.Fprintf(&copied, format+"%s\n", i, line)
	}
	return copied.String()
}

func TestACopyHasTheSameNamesAndRuns(t *testing.T) {
	for _, file := range []string{"mill-a", "mill-b", "kiln-a", "loom-a", "loom-b", "forge-a", "forge-b", "gcc-ub", "clang-ub", "clang-ubstack"} {
		text := "case 1\n\n" + saved(t, file)
		original, _ := mustRead(t, text)
		for how, copied := range map[string]string{
			"times":        prefixed(text, "2031-03-04T10:00:00.%07dZ "),
			"a build step": prefixed(text, "#12 0.%d "),
			"a test's tag": prefixed(text, "job_1  | [%d] "),
			"hidden times": prefixed(text, "\x1b_bk;t=%d\x07"),
			"tput's reset": prefixed(text, "\x1b[3%dm\x1b(B\x1b[m"),
			"other lines":  "Cloning...\n" + text + "make: *** Error 1\n",
			"blank lines":  strings.ReplaceAll(text, "\n", "\r\n\r\n"),
			"other paths":  strings.NewReplacer("/home/ann", "/x", "/srv/ci/job-81", "/y7").Replace(text),
		} {
			got, names := mustRead(t, copied)
			if !slices.EqualFunc(got.Faults, original.Faults, func(a, b Fault) bool { return a.Name == b.Name && a.Runs[0] == b.Runs[0] }) {
				t.Errorf("%s with %s: other names or runs: %q", file, how, names)
			}
		}
	}
}

// crash is a report of AddressSanitizer with these frames.
func crash(pid int, kind string, frames ...string) string {
	text := fmt.Sprintf("==%d==ERROR: AddressSanitizer: %s on address 0x60\n", pid, kind)
	for i, frame := range frames {
		text += fmt.Sprintf("    #%d 0x%x %s\n", i, 0x500+i, frame)
	}
	return text + fmt.Sprintf("\nSUMMARY: AddressSanitizer: %s %d\n", kind, pid)
}

func TestWhatTellsRunsApart(t *testing.T) {
	run := func(text string) [32]byte {
		log, _ := mustRead(t, text)
		return log.Faults[0].Runs[0]
	}
	frames := []string{"in a a.c:1", "in b a.c:2", "in c a.c:3", "in d a.c:4"}
	whole := crash(7, "SEGV", frames...)
	if run(whole) != run("job 2\n"+whole[:strings.Index(whole, "    #3")]) {
		t.Error("an excerpt has another run")
	}
	if run(whole) == run(crash(8, "SEGV", frames...)) {
		t.Error("another process has the same run")
	}
	const undefined = "a.c:1:2: runtime error: division by zero\n"
	if run("input 1\n"+undefined) == run("input 2\n"+undefined) {
		t.Error("two runs of UBSan that print no address have one run")
	}
}

func TestNeighbours(t *testing.T) {
	const (
		goPanic   = "panic: sesame\n\ngoroutine 1 [running]:\nmill.Grind(0x1)\n\t/w/mill.go:3 +0x1\nmain.main()\n\t/w/main.go:9 +0x2\n"
		rustPanic = "thread 'main' panicked at src/io/mod.rs:4:5:\nfatal error: sesame\n"
		undefined = "a.c:1:2: runtime error: division by zero\n"
		refused   = "refused"
	)
	a, b := strings.SplitAfter(crash(7, "SEGV", "in a a.c:1", "in main a.c:2"), "\n"), strings.SplitAfter(crash(8, "FPE", "in b b.c:1", "in main b.c:2"), "\n")
	join := func(parts ...[]string) string { return strings.Join(slices.Concat(parts...), "") }
	for _, c := range []struct {
		what, text string
		want       []string
	}{
		{"the program's own way to die", crash(7, "ABRT", "in abort", "in die u.c:1", "in log_fatal u.c:2", "in check_failed u.c:3", "in a a.c:1", "in main a.c:2"),
			[]string{"ABRT u.c die < log_fatal < check_failed < a < main"}},
		{"a system library in between", crash(7, "SEGV", "in a a.c:1", "(/usr/lib/libuv.so.1+0x10)", "in main a.c:2"), []string{"SEGV a.c a < main"}},
		{"a system library on top", crash(7, "SEGV", "(/lib/libz.so.1.3+0x10)", "(/lib/libz.so.1.3+0x20)", "in main a.c:2"), []string{"SEGV libz < main"}},
		{"only the fuzzer's frames", crash(7, "SEGV", "in fuzzer::FuzzerDriver(int*) (/w/f+0x1)", "in main (/w/f+0x2)"), []string{refused}},
		{"a Go panic, and another process's abort", goPanic + crash(7, "ABRT", "in abort", "in main a.c:2"),
			[]string{"panic mill.go mill.Grind < main.main", "ABRT a.c main"}},
		{"Go's abort alone", crash(7, "ABRT", "in runtime.raise.abi0 runtime/sys.s:1"), []string{refused}},
		{"a Go panic that is raised again", strings.Replace(goPanic, "mill.Grind", "mill.Serve.func1()\n\t/w/serve.go:1\npanic({0x1, 0x2})\n\t/go/src/runtime/panic.go:9\nmill.Grind", 1),
			[]string{"panic mill.go mill.Grind < main.main"}},
		{"a compiler's words", "a.c:1:2: fatal error: b.h: No such file\n" + undefined, []string{"division-by-zero a.c:1"}},
		{"a Rust panic with no stack", rustPanic, []string{"panic src/io/mod.rs:4"}},
		{"a Rust panic and its abort", rustPanic + crash(7, "ABRT", "in core::panicking::panic_fmt", "in a::f /w/src/io/mod.rs:4:5"), []string{"panic mod.rs a::f"}},
		{"a Rust panic and another's abort", rustPanic + crash(7, "ABRT", "in core::panicking::panic_fmt", "in a::g /w/src/lib.rs:4:5"),
			[]string{"panic src/io/mod.rs:4", "panic lib.rs a::g"}},
		{"a line of the C++ library", "/usr/include/c++/12/bits/stl_vector.h:9:1: runtime error: division by zero\n", []string{refused}},
		{"UBSan, and a report with no first line", undefined + join(b[1:]), []string{"division-by-zero a.c:1", refused}},
		{"a report with no stack, and a whole one", join(a[:1], b), []string{refused, "FPE b.c b < main"}},
		{"frames in turn", join(a[:1], b[:1], a[1:2], b[1:2], a[2:], b[2:]), []string{refused, refused, refused}},
		{"stacks in turn", join(a[:1], b[:1], a[1:], b[1:]), []string{refused, refused, refused}},
		{"another's stack, and then the end of the log", join(a[:1], b[:1], a[1:3]), []string{refused, refused}},
		{"another's stack and summary", join(a[:1], b[:1], a[1:]), []string{refused, refused}},
		{"another's later stack", join(a[:3], []string{"allocated by thread T0 here:\n"}, b[:1], a[1:]), []string{"SEGV a.c a < main", refused}},
		{"UBSan's stack under another's heading", undefined + join(b[:1], a[1:4], b[1:]), []string{"division-by-zero a.c:1", refused}},
		{"a line of an installed library", "/usr/include/boost/any.hpp:9:1: runtime error: division by zero\n", []string{refused}},
		{"frames of an installed library", crash(7, "SEGV", "in w /usr/include/l.h:1", "in x /usr/include/l.h:2", "in y /usr/include/l.h:3", "in z /usr/include/l.h:4", "in a a.c:1"),
			[]string{"SEGV l.h w < x < y < z < a"}},
		{"namespaces that another file calls", crash(7, "SEGV", "in png::peek(int) png/a.cc:1", "in png::load(int) png/a.cc:2", "in main m.cc:2"), []string{"SEGV a.cc peek < png::load < main"}},
		{"one name in two files' namespaces", crash(7, "SEGV", "in png::parse(int) png/a.cc:1", "in load(int) m.cc:3") + crash(8, "SEGV", "in gif::parse(int) gif/a.cc:2", "in load(int) m.cc:3"),
			[]string{"SEGV a.cc png::parse < m.cc:load", "SEGV a.cc gif::parse < m.cc:load"}},
		{"the same below a helper", crash(7, "SEGV", "in copy u.c:1", "in png::row(int) png.cc:1", "in png::parse() png.cc:3") + crash(8, "SEGV", "in copy u.c:1", "in gif::row(int) gif.cc:1", "in gif::parse() gif.cc:3"),
			[]string{"SEGV u.c copy < png.cc:row < parse", "SEGV u.c copy < gif.cc:row < parse"}},
		{"a method's static helper, by gcc and clang", crash(7, "SEGV", "in peek a.cc:1", "in png::Row::at() a.cc:3") + crash(8, "SEGV", "in png::peek(int) a.cc:1", "in png::Row::at() a.cc:3"),
			[]string{"SEGV a.cc peek < png::Row::at"}},
		{"a class inside a namespace", crash(7, "SEGV", "in png::row::at(int) a.cc:1", "in png::detail::f(int) a.cc:2"), []string{"SEGV a.cc png::row::at < f"}},
		{"a method of a class in lower case", crash(7, "SEGV", "in row::at(int) const a.cc:1", "in main a.cc:2"), []string{"SEGV a.cc row::at < main"}},

		{"output that runs into UBSan's line", "token=sesame" + undefined + "..." + undefined + "Using sesame" + undefined + "Zq81xKw7" + undefined, []string{refused, refused, refused, refused}},
		{"a token of letters alone", "qHxWkTzRmBvLpNcJ" + undefined, []string{refused}},
		{"the same before a folder", "token=sesamesrc/" + undefined, []string{"division-by-zero a.c:1"}},
		{"the same with a stack", "sesame" + undefined + join(a[1:3]), []string{"division-by-zero a.c:1 a < main"}},
		{"the same with a summary", "sesame" + undefined + "SUMMARY: UndefinedBehaviorSanitizer: undefined-behavior a.c:1:2 in\n", []string{"division-by-zero a.c:1"}},
		{"a later stack in UBSan's file", undefined + "watchdog\n#0 0x1 in sesame a.c:70\n", []string{"division-by-zero a.c:1"}},
		{"UBSan's stack after other output", undefined + "working\n" + join(a[1:3]), []string{"division-by-zero a.c:1 a < main"}},
		{"a debugger's stack", undefined + "#0  0x1 in a (password=0x2 \"sesame\") at a.c:1\n", []string{"division-by-zero a.c:1"}},
		{"the program's own errors", "s.go:42: runtime error: index out of range (sesame)\ndb.c:4: runtime error: division by zero for sesame\n" +
			"ERROR: InputSanitizer: sesame\n" + join(a), []string{"SEGV a.c a < main"}},
		{"output after UBSan's message", strings.Replace(undefined, "\n", " 'sesame'\n", 1), []string{"division-by-zero a.c:1"}},
		{"a message that UBSan does not write", "a.c:1:2: runtime error: sesame\n", []string{refused}},
		{"a panic in the runtime's words", strings.Replace(goPanic, "sesame", "runtime error: sesame", 1), []string{"panic mill.go mill.Grind < main.main"}},
		{"the program's fatal error, and a panic", "fatal error: sesame\n" + goPanic, []string{"panic mill.go mill.Grind < main.main"}},
		{"a summary said again", join(a, a[4:]), []string{"SEGV a.c a < main"}},
		{"no leak after the heading", "==7==ERROR: LeakSanitizer: detected memory leaks\n", []string{refused}},
		{"the sanitizer's own failure", "==7==ERROR: AddressSanitizer failed to allocate 0x10 bytes\n", []string{refused}},
		{"Python", " === Uncaught Python exception: ===\n==7== ERROR: libFuzzer: fuzz target exited\n#0 0x1 in run_mod a.c:1\n", []string{refused}},
	} {
		log, got := mustRead(t, c.text)
		for i, fault := range log.Faults {
			if fault.Err != nil {
				got[i] = refused
			}
			if strings.Contains(fault.Text, "sesame") {
				t.Errorf("%s: the program's own words are in %q", c.what, fault.Text)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.what, got, c.want)
		}
	}
}

func TestBugsWithNoSymbolsStayApartBelowTheSanitizersFrames(t *testing.T) {
	bug := func(offset string) string {
		return crash(7, "ABRT", "(/w/f+0x1)", "(/w/f+0x2)", "(/w/f+0x3)", "(/w/f+"+offset+")")
	}
	if _, got := mustRead(t, bug("0x40")+bug("0x50")+bug("0x40")); len(got) != 2 {
		t.Errorf("got %q", got)
	}
}
