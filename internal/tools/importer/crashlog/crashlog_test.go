package crashlog

import (
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"unicode/utf8"
)

func saved(t *testing.T, name string) string {
	t.Helper()
	data, err := os.ReadFile("testdata/" + name + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func mustRead(t *testing.T, text string) (log *Log, names []string) {
	t.Helper()
	log, err := Read(strings.NewReader(text), Options{Project: "png", HasFile: func(name string) bool { return slices.Contains([]string{"a.c", "b.c", "ub.c", "crash.cc"}, name) }})
	if err != nil {
		t.Fatalf("%.200q: %v", text, err)
	}
	for _, fault := range log.Faults {
		if fault.Err != nil {
			fault.Name = "refused: " + fault.Err.Error()
		}
		names = append(names, fault.Name)
	}
	return log, names
}

func TestTwoCompilersAndCheckoutsNameAFaultAlike(t *testing.T) {
	for name, want := range map[string][]string{
		"over":      {"heap-buffer-overflow READ crash.cc png::Row::at < over < main"},
		"header":    {"heap-buffer-overflow WRITE crash.cc copy < header < main"},
		"palette":   {"heap-buffer-overflow WRITE crash.cc copy < palette < main"},
		"thread":    {"heap-use-after-free READ crash.cc stale"},
		"twice":     {"double-free crash.cc twice < main"},
		"null":      {"SEGV crash.cc null < main"},
		"recursion": {"stack-overflow crash.cc even < odd"},
		"leak":      {"memory-leak crash.cc leak < main"},
		"abort":     {"ABRT crash.cc main"},
		"malloc":    {"allocation-size-too-big crash.cc main"},
		"ub":        {"signed-integer-overflow crash.cc:20", "shift-exponent-is-too-large crash.cc:20"},
		"ubstack":   {"signed-integer-overflow crash.cc:20 sum < main", "shift-exponent-is-too-large crash.cc:20 sum < main"},
	} {
		gcc, gccNames := mustRead(t, saved(t, "gcc-"+name))
		clang, clangNames := mustRead(t, saved(t, "clang-"+name))
		if !slices.Equal(gccNames, want) || !slices.Equal(clangNames, want) || gcc.Faults[0].Runs[0] == clang.Faults[0].Runs[0] || len(gcc.Warnings)+len(clang.Warnings) > 0 {
			t.Errorf("%s: gcc %q %q, clang %q %q; want %q from two runs", name, gccNames, gcc.Warnings, clangNames, clang.Warnings, want)
		}
	}
}

func TestSavingAgainChangesNothing(t *testing.T) {
	text := saved(t, "clang-header")
	clean, _ := mustRead(t, text)
	for name, text := range map[string]string{
		"CRLF":        strings.ReplaceAll(text, "\n", "\r\n"),
		"CR":          strings.ReplaceAll(text, "\n", "\r"),
		"blank lines": strings.ReplaceAll(text, "\n", " \n\n"),
		"tabs":        strings.ReplaceAll(text, "    ", "\t"),
		"colour":      strings.ReplaceAll(text, "ERROR: ", "\x1b[1m\x1b[31mERROR: \x1b[0m"),
		"no last end": strings.TrimSpace(text),
	} {
		got, err := Read(iotest.OneByteReader(strings.NewReader(text)), Options{Project: "png"})
		if err != nil {
			t.Fatal(err)
		}
		got.Faults[0].Line = clean.Faults[0].Line
		if !reflect.DeepEqual(got, clean) {
			t.Errorf("%s: got %+v, want %+v", name, got, clean)
		}
	}
}

func TestReportsAmongOtherOutput(t *testing.T) {
	header, null := saved(t, "gcc-header"), saved(t, "gcc-null")
	_, want := mustRead(t, header+null)
	for name, text := range map[string]string{
		"repeats":     header + null + saved(t, "clang-header"),
		"a prefix":    strings.ReplaceAll("\n"+header+null, "\n", "\n2031-03-04T10:00:00Z job_1 | "),
		"much output": strings.Repeat("\xff\x00", 2*maxLine) + "\npanic: runtime error: not ours\n" + header + "#2 NEW cov: 3\n" + null,
		"interleaved": strings.ReplaceAll(header+null, "\n    #1", "\nworker 2 is done\n    #1"),
	} {
		if _, got := mustRead(t, text); !slices.Equal(got, want) || len(got) != 2 {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestWhatCannotBeNamedIsSaid(t *testing.T) {
	const start = "==7==ERROR: AddressSanitizer: heap-use-after-free on address 0x60\n"
	for text, want := range map[string]string{
		start + "<empty stack>\nfreed by thread T0 here:\n#0 0x1 in drop a.c:3\n": "refused: the report has no frame",
		"WARNING: ThreadSanitizer: data race (pid=7)\n":                           "refused: the report has no frame",
		start + "#0 0x1 in parse a.c:3\n#1 0x2 in lo":                             "line 1: the log ends inside this stack",
		start + "#0 0x1 (/w/app+0x1f)\nSUMMARY: x\n":                              "line 1: the top frame has no symbol",
	} {
		if log, names := mustRead(t, text); !strings.Contains(strings.Join(append(names, log.Warnings...), "\n"), want) {
			t.Errorf("%q: got %q, %q; want %q", text, names, log.Warnings, want)
		}
	}
	if _, err := Read(strings.NewReader("all 7 tests passed\n"), Options{}); !errors.Is(err, ErrNoReport) {
		t.Errorf("a log with no report: %v", err)
	}
}

func TestIndirectLeaksCountOnlyInACycle(t *testing.T) {
	const start, direct, indirect = "==7==ERROR: LeakSanitizer: detected memory leaks\n",
		"Direct leak of 8 byte(s) in 1 object(s) allocated from:\n#0 0x1 in list a.c:3\n",
		"Indirect leak of 8 byte(s) in 1 object(s) allocated from:\n#0 0x1 in item a.c:9\n"
	if _, got := mustRead(t, start+direct+indirect); !slices.Equal(got, []string{"memory-leak a.c list"}) {
		t.Errorf("got %q", got)
	}
	if _, got := mustRead(t, start+direct+start+indirect); !slices.Equal(got, []string{"memory-leak a.c list", "memory-leak a.c item"}) {
		t.Errorf("a cycle: got %q", got)
	}
}

func TestFrames(t *testing.T) {
	for text, want := range map[string]string{
		"in parse /my work/a.c:3:7":                                        "parse a.c",
		`in parse C:\w\a.c:3`:                                              "parse a.c",
		"in parse third party/my a.c:3":                                    "parse my a.c",
		"in int a::B::at<int>(int, char) const old (2)/a.cc:3":             "a::B::at a.cc",
		"in decltype (f(1)) a::g<int>(int) a b/a.cc:3":                     "a::g a.cc",
		"in operator bool a.cc:3":                                          "operator bool a.cc",
		"in a::f ./my crate/src/a.rs:3:1":                                  "a::f a.rs",
		"in -[Parser read:to:] /w/Parser.m:3:5":                            "-[Parser read:to:] Parser.m",
		"in __14+[Parser(Old) open]_block_invoke Parser.m:3":               "__14+[Parser(Old) open]_block_invoke Parser.m",
		"in read(char*) (/w/app+0x1f)":                                     "read",
		"in read_maps ../sysdeps/linux/proc.c:3":                           "read_maps proc.c",
		"in tune /w/sdr_rtl_tcp/nptl/a.c:3":                                "tune a.c",
		"in new_do_write libio/./libio/fileops.c:3:1":                      "",
		"in __GI___strdup string/strdup.c:3":                               "",
		"in memcpy src/string/memcpy.c:3":                                  "",
		"in parse a.c":                                                     "parse a.c",
		"in parse":                                                         "parse",
		"in parse.part.0 a.c:3":                                            "parse a.c",
		"in parse(int) [clone .cold] (/w/app+0x1f)":                        "parse",
		"in parse+0x2c (app:arm64+0x1f)":                                   "parse",
		"(/w/libz.so.1+0x1f) (BuildId: 93ac)":                              "libz.so.1+0x1f",
		"in unsigned long a::B<c<int> >::at<0ul>(int (*)()) const & b.h:3": "a::B::at b.h",
		"in (anonymous namespace)::name[abi:cxx11](int) a.cc:3":            "name a.cc",
		"in a::B::operator<(a::B const&) const a.cc:3":                     "a::B::operator< a.cc",
		"in a::B::operator[](int) a.cc:3":                                  "a::B::operator[] a.cc",
		"in a::B::operator/(int) a.cc:3":                                   "a::B::operator/ a.cc",
		"in f(int)::{lambda(int)#1}::operator()(int) const a.cc:3":         "f::lambda::operator() a.cc",
		"in f(int)::$_0::operator()(int) const a.cc:3":                     "f::lambda::operator() a.cc",
		"in a::(anonymous namespace)::f(int) a.cc:3":                       "a::f a.cc",
		"in a::`anonymous namespace'::B::f D:\\w\\a.cc:3":                  "a::B::f a.cc",
		"in core::Engine::step(int) (/w/app+0x1f)":                         "core::Engine::step",
		"in core::io::step a.cc:3":                                         "core::io::step a.cc",
		"in parse ??:0:0":                                                  "parse",
		"in parse /w/a.c:?":                                                "parse a.c",
		"in <a::B<u8> as core::ops::Drop>::drop /w/a.rs:3:1":               "a::B::Drop::drop a.rs",
		"in _$LT$a..B$LT$T$GT$$u20$as$u20$core..ops..Drop$GT$::drop::h00112233445566ff /w/a.rs:3": "a::B::Drop::drop a.rs",
		"in a::m::<impl core::ops::Drop for a::B<T>>::drop /w/a.rs:3":                             "a::B::Drop::drop a.rs",
		"in <alloc::vec::Vec<u8> as a::Load>::load (/w/app+0x1f)":                                 "alloc::vec::Vec::Load::load",
		"in a[12ab]::f::<fn() -> u8>::{closure#1} /w/a.rs:3":                                      "a::f::closure a.rs",
		"in a::f::_$u7b$$u7b$closure$u7d$$u7d$::h00112233445566ff a.12ab-cgu.0":                   "a::f::closure",
		"in git.example/a/b.(*C[...]).Get /w/c.go:3":                                              "git.example/a/b.C.Get c.go",
		"in <usize as core::slice::SliceIndex<[u8]>>::index (/w/app+0x1f)":                        "",
		"in core::ptr::drop_in_place::<a::B> (/w/app+0x1f)":                                       "",
		"in runtime.raise.abi0 runtime/sys_linux_amd64.s:9":                                       "",
		"in __memcpy_chk (/w/app+0x1f)":                                                           "",
		"in calloc _asan_rtl_":                                                                    "",
		"in __interceptor_calloc ??:?":                                                            "",
		"in operator[] /opt/cc/include/c++/v1/vector:9:1":                                         "",
		"in absl::lts_20310101::log_internal::LogMessage::Flush() (/w/app+0x1f)":                  "",
		"in free_rows a.c:3":                                   "free_rows a.c",
		"in strcpy (/w/app+0x1f)":                              "",
		"in operator delete(void*) (/w/app+0x1f)":              "",
		"in fuzzer::Fuzzer::RunOne(char const*) (/w/app+0x1f)": "",
		"(/lib/libc.so.6+0x1f)":                                "",
		"(<unknown module>)":                                   "",
	} {
		_, f, ok := new(frameCache).sanitizerFrame("#0 0x55d0 " + text)
		got := strings.TrimSpace(f.name() + " " + baseName(f.file))
		if f.foreign {
			got = ""
		}
		if !ok || got != want {
			t.Errorf("%q: got %q, want %q", text, got, want)
		}
	}
}

func TestKinds(t *testing.T) {
	for message, want := range map[string]string{
		"attempting free on address which was not malloc()-ed: 0x60 in thread T0":  "bad-free",
		"alloc-dealloc-mismatch (operator new [] vs free) on 0x60":                 "alloc-dealloc-mismatch",
		"memcpy-param-overlap: memory ranges [0x60,0x64) and [0x61, 0x65) overlap": "memcpy-param-overlap",
		"index -7 out of bounds for type 'int [4]'":                                "index-out-of-bounds",
		"load of misaligned address 0x61 for type 'int', which requires 4 byte":    "load-of-misaligned-address",
		"1e+30 is outside the range of representable values of type 'int'":         "is-outside-the-range-of-representable-values",
		"nan is outside the range of representable values of type 'long'":          "is-outside-the-range-of-representable-values",
	} {
		if got := kindOf(message); got != want {
			t.Errorf("%q: got %q, want %q", message, got, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add("==7==ERROR: AddressSanitizer: SEGV on 0x0\n#0 0x1 in a<b>::operator()(int) a.cc:3\na.c:1:2: runtime error: division by zero\n")
	f.Add("panic: x\ngoroutine 1 [running]:\na.(*b).c(0x1)\n\ta.go:3 +0x1\nthread 'a' panicked at a.rs:1:2:\nstack backtrace:\n0: <a::B as c::D>::e\nat a.rs:1:2\n")
	f.Add("WARNING: ThreadSanitizer: data race (pid=7)\nWrite of size 4 at 0x1 by thread T1:\n#0 f a.c:3 (app+0x1)\nSUMMARY: ThreadSanitizer: x\n")
	f.Add("ERROR:AddressSanitizer: 0\n#0 0x0 in ))::")
	f.Fuzz(func(t *testing.T, text string) {
		log, err := Read(strings.NewReader(text), Options{})
		if err != nil {
			return
		}
		for _, fault := range log.Faults {
			if fault.Err == nil && (fault.Name == "" || !utf8.ValidString(fault.Name+fault.Text)) {
				t.Errorf("%+v cannot be published", fault)
			}
		}
	})
}
