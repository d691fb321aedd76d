package hugepages

import (
	"bytes"
	"os"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	smallPage, hugePage = 4 << 10, 2 << 20
	// A huge page is made only where at most mostHoles bytes are not in memory. One pass fills mostFilled of those in a mapping.
	mostHoles, mostFilled = hugePage / 4, hugePage
	// No heap of a node is larger than largestMapping.
	largestMapping = 4 << 30
)

// Collapse asks for huge pages under those parts of the private mappings that are in memory anyway: the program, its
// heap and the signature tables. Unlike MADV_HUGEPAGE, that never has the kernel fill what the runtime has given back.
//
// It does nothing before Linux 6.1, or where huge pages are turned off. It may wait for the kernel to find them.
func Collapse() {
	if !enabled() {
		return
	}
	self, err := procfs.Self()
	if err != nil {
		return
	}
	mappings, _ := self.ProcMaps() // failing costs only speed
	for _, m := range mappings {
		if m.Perms.Read && m.Perms.Private && m.EndAddr-m.StartAddr <= largestMapping {
			for _, s := range denseSpans(m.StartAddr, m.EndAddr) {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, s.start, s.end-s.start, unix.MADV_COLLAPSE) // the next pass tries again
			}
		}
	}
}

// enabled is for the administrator's setting, which MADV_COLLAPSE would pass over.
func enabled() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && os.Getpagesize() == smallPage
}

type span struct{ start, end uintptr }

func roundUp(address uintptr) uintptr { return (address + hugePage - 1) &^ (hugePage - 1) }

// denseSpans returns the huge pages to make in a mapping. It joins neighbours, since each call to make some disturbs every core.
func denseSpans(start, end uintptr) (spans []span) {
	filled := 0
	for at := roundUp(start); at+hugePage <= end; at += hugePage {
		holes := holesAt(at)
		if holes > min(mostHoles, mostFilled-filled) {
			continue
		}
		filled += holes
		if len(spans) == 0 || spans[len(spans)-1].end != at {
			spans = append(spans, span{start: at})
		}
		spans[len(spans)-1].end = at + hugePage
	}
	return spans
}

// holesAt returns how many bytes of a huge page's worth are not in memory.
func holesAt(address uintptr) (holes int) {
	var resident [hugePage / smallPage]byte
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, address, hugePage, uintptr(unsafe.Pointer(&resident))) // if it fails, all are holes
	for _, page := range resident {
		holes += smallPage * int(^page&1)
	}
	return holes
}
