package coverage_test

import (
	"errors"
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

func TestAPauseDoesNotCountAsListening(t *testing.T) {
	lab := identitytest.NewLab(t)
	self := lab.AddNode("a", "a:7401").Enrolment()
	table := coverage.New(time.Hour, roster.New(lab.Registry().View(), self), false)
	table.DoubtRoster()
	table.Restart(2*time.Hour, nil)
	early := table.Judge(2 * time.Hour).Earned
	if late := table.Judge(3 * time.Hour).Earned; early || !late {
		t.Errorf("after the pause it has earned trust: %v at once, and %v later", early, late)
	}
}

func TestAWipedNodeOfARetiredLabAwaitsThoseThatAreRekeyed(t *testing.T) {
	lab := identitytest.NewLab(t)
	self := lab.AddNode("a", "a:7401").Enrolment()
	registry, rekeyed := lab.Registry(), lab.AddNode("b", "")
	_, err := registry.Add(lab.Retire("a"), rekeyed.Record())
	if err = errors.Join(err, registry.Announce(rekeyed, "b:7401", "b")); err != nil {
		t.Fatal(err)
	}
	r := roster.New(registry.View(), self)
	if v := coverage.New(time.Hour, r, false).Judge(time.Hour); v.Earned || r.Len() != 2 {
		t.Errorf("alone, of %d nodes, it has earned trust: %v", r.Len(), v.Earned)
	}
}
