package mesh

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// affinity names the cores on which this process may run.
func affinity() string {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // after an error, all of a machine's nodes name the same
	return fmt.Sprint(set)
}
