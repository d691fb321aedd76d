package simulation

import (
	"testing"
	"time"
)

func TestNodesThatAreAllRetiredStayOneLab(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4, rate: 50})
	each(w.all, w.retire)
	w.run(10 * time.Second)
	w.converge(5 * time.Second)
}
