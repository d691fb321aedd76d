package crashlog

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
)

// reportRuns returns the run of each fault's first report, apart from its process.
func reportRuns(log *Log) (runs []string) {
	for _, fault := range log.Faults {
		run := fault.FirstReport()
		runs = append(runs, fmt.Sprintf("%x", run[:4]))
	}
	return runs
}

func TestAReportKeepsTheRunThatItWasReleasedWith(t *testing.T) {
	released, err := os.ReadFile("testdata/runs")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(released)) {
		want := strings.Fields(line)
		if log, _ := mustRead(t, saved(t, want[0])); !slices.Equal(reportRuns(log), want[1:]) {
			t.Errorf("%s: got %s, want %s", want[0], reportRuns(log), want[1:])
		}
	}
}

func TestTheLeaksOfOneProcessAreOneRun(t *testing.T) {
	run := func(pid, size int, address string) Run {
		log, _ := mustRead(t, fmt.Sprintf("==%d==ERROR: LeakSanitizer: detected memory leaks\n"+
			"Direct leak of %d byte(s) in 1 object(s) allocated from:\n    #0 %s in main png.c:3\n", pid, size, address))
		return log.Faults[0].Runs[0]
	}
	for _, address := range []string{"0x55aa00001010", "0x7f3a12345010", "0xaaaac1234010"} {
		if run(1, 64, address) != run(1, 32, strings.TrimSuffix(address, "10")+"48") {
			t.Errorf("two leaks of one process at %s are two runs", address)
		}
		if run(1, 64, address) == run(2, 64, address) || run(1, 64, address) == run(1, 64, "0x56bb00001010") {
			t.Errorf("another process has the run of that at %s", address)
		}
	}
	// Two containers may both have a process 1 at such an address.
	for _, address := range []string{"0x555555555010", "0x7ffff7a01010", "0xaaaaaaaa1010", "0x401010"} {
		if run(1, 64, address) == run(1, 32, address) {
			t.Errorf("two leaks at the fixed address %s are one run", address)
		}
	}
}

func TestOnlyAProcessThatMayHaveGoneOnGivesItsRun(t *testing.T) {
	for heading, goesOn := range map[string]bool{
		"AddressSanitizer: heap-buffer-overflow on address 0x60": true,
		"MemorySanitizer: use-of-uninitialized-value":            true,
		"AddressSanitizer: SEGV on unknown address 0x0":          false,
		"libFuzzer: deadly signal":                               false,
	} {
		read := func(end string) Fault {
			log, _ := mustRead(t, "==7==ERROR: "+heading+"\n    #0 0x55aa00001010 in main png.c:3\n\n"+end)
			return log.Faults[0]
		}
		cut, ended, neighbour := read(""), read("==7==ABORTING\n"), read("==77==ABORTING\n")
		if cut.FirstReport() != ended.Runs[0] || (cut.Runs[0] != ended.Runs[0]) != goesOn || neighbour.Runs[0] != cut.Runs[0] {
			t.Errorf("%s has the runs %x, %x with its end and %x with another's", heading, cut.Runs, ended.Runs, neighbour.Runs)
		}
	}
}
