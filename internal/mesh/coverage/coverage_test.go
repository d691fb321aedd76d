package coverage_test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/roster"
)

func TestAnExcusedNodeStaysSoUnderANewKey(t *testing.T) {
	lab := identitytest.NewLab(t)
	self := lab.AddNode("a", "a:7401").Enrolment()
	enrolOthers := func() *roster.Roster {
		lab.AddNode("b", "b:7401")
		lab.AddNode("c", "c:7401")
		return roster.New(lab.Registry().View(), self)
	}
	table := coverage.New(time.Hour, enrolOthers(), true)
	table.Assume(1)
	table.Follow(time.Hour, enrolOthers())
	if v := table.Judge(2 * time.Hour); !v.Ready {
		t.Errorf("the survivor is not ready: %s", v.Reason)
	}
}
