// Package hugepages moves a process's busiest memory onto pages of 2 MiB.
//
// A node sleeps between waves, and wakes to find that the processor has forgotten its addresses. Translating each small
// page again is a tenth of its CPU in a virtual machine. See journal/design/huge-pages.md.
package hugepages

import "time"

// A Schedule lets a process use from leastGap to mostGap of CPU between two passes, half as much again each time.
const leastGap, mostGap = 100 * time.Millisecond, 5 * time.Second

// Schedule says when Collapse is worth its cost, which in an idle process is hardly ever. The zero value is ready.
type Schedule struct{ last, gap time.Duration }

// Due takes the CPU that the process has used. The first call only sets the start.
func (s *Schedule) Due(used time.Duration) bool {
	if used < s.last+s.gap {
		return false
	}
	started := s.gap != 0
	s.last, s.gap = used, min(max(s.gap*3/2, leastGap), mostGap)
	return started
}
