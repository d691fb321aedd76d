package mesh

import "time"

// strandedAfter is longer than a node takes to find a lab that runs, after its own start or the loss of a root.
const strandedAfter = 15 * time.Second

// stranded is that of identity.TLS.
func (m *Mesh) stranded() bool {
	return time.Duration(m.inputAt.Load()-m.majorityAt.Load()) > strandedAfter
}
