package corpus

import "strconv"

var (
	projects = series{name: 4, lifetime: 500_000}
	rules    = series{name: 5, fixed: 8, lifetime: 3_000_000}
)

func (w *Writer) address(a uint64) { w.buf = strconv.AppendUint(append(w.buf, "0x"...), a, 16) }

// file writes the path of one of a project's files.
func (w *Writer) file(project dice, rank uint64) {
	d := dice(mix(uint64(project), rank))
	w.put("/src/")
	w.word(1<<11 + project.next()%(1<<20))
	w.put(d.pick("/src/", "/lib/", "/src/core/", "/third_party/"))
	w.identifier(d)
	w.put(project.pick(".c", ".cc", ".cpp"))
}

// report writes what AddressSanitizer prints for a crash in one of a few busy projects, or in one of many others.
func (w *Writer) report() {
	d := w.fresh()
	project := w.member(projects, d.rank(8))
	pid, base, heap := 1+d.below(1<<21), 0x550000000000+d.next()%(1<<28)<<12, 0x602000000000+d.next()%(1<<20)
	fault := d.pick("heap-buffer-overflow", "heap-use-after-free", "stack-buffer-overflow", "heap-buffer-overflow")
	w.put("=================================================================\n==")
	w.number(pid)
	w.put("==ERROR: AddressSanitizer: ", fault, " on address ")
	w.address(heap)
	w.put(" at pc ")
	w.address(base + d.next()%(1<<22))
	w.put(" bp ")
	w.address(0x7ffc00000000 + d.next()%(1<<30)<<4)
	w.put(d.pick("\nREAD", "\nWRITE"), " of size ", d.pick("1", "4", "8"), " at ")
	w.address(heap)
	w.put(" thread T0\n")
	w.stack(d, project, base)
	if fault == "heap-use-after-free" {
		w.put("freed by thread T0 here:\n")
		w.stack(d, project, base)
	}
	if fault != "stack-buffer-overflow" {
		w.put("allocated by thread T0 here:\n")
		w.stack(d, project, base)
	}
	w.put("SUMMARY: AddressSanitizer: ", fault, "\n==")
	w.number(pid)
	w.put("==ABORTING\n")
}

// stack writes a walk down a project's calls, innermost first. Each function has a few usual callees and many rare ones.
func (w *Writer) stack(d *dice, project dice, base uint64) {
	var room [64]uint64
	calls := room[:min(len(room), 1+w.logNormal(6.2, 0.6))]
	caller := uint64(0)
	for i := range calls {
		callee := dice(mix(uint64(project)+caller, d.rank(3)))
		caller = callee.rank(12)
		calls[len(calls)-1-i] = caller
	}
	frame := func(i int, offset uint64) {
		w.put("    #")
		w.number(i)
		w.put(" ")
		w.address(base + offset%(1<<22))
		w.put(" in ")
	}
	for i, rank := range calls {
		function := dice(mix(rank, uint64(project)))
		frame(i, function.next())
		w.identifier(dice(function.next()))
		w.put(" ")
		w.file(project, function.rank(5))
		w.put(":")
		w.number(1 + function.below(2000))
		w.put(":")
		w.number(3 + function.below(20))
		w.put("\n")
	}
	for i, rest := range []string{
		"fuzzer::Fuzzer::ExecuteCallback(unsigned char const*, unsigned long) /src/llvm-project/compiler-rt/lib/fuzzer/FuzzerLoop.cpp:614:13\n",
		"main /src/llvm-project/compiler-rt/lib/fuzzer/FuzzerMain.cpp:20:10\n\n",
	} {
		frame(len(calls)+i, mix(uint64(project), uint64(i)))
		w.put(rest)
	}
}

// message writes a rule's own words about one place in a project.
func (w *Writer) message() {
	d := w.fresh()
	rule := w.member(rules, d.rank(1+d.below(9)))
	project := w.member(projects, 1+mix(w.salt, w.written/2000)%(1<<8)) // a scan reports on one project at a time
	w.file(project, d.rank(8))
	w.put(":")
	w.number(1 + d.below(2000))
	w.put(rule.pick(": warning: ", ": error: ", ": note: "))
	w.phrase(&rule, 4+rule.below(8))
	w.put("'")
	w.identifier(w.member(names, d.rank(20)))
	w.put("' in ")
	w.identifier(w.member(names, d.rank(20)))
	w.put("(): ")
	for range 7 + rule.below(10) {
		stock := w.member(phrases, rule.rank(9))
		w.phrase(&stock, 2+stock.below(3))
	}
	w.put("[security.")
	w.identifier(rule)
	w.put("]")
}
