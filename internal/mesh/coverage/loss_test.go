package coverage_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh/coverage"
	"tallowreach.example/echomem/internal/mesh/roster"
)

// meeting returns the table of the first of some disks, once it has met the others. Each is on a machine of its own, unless all share one.
func meeting(t *testing.T, disks []string, oneMachine bool) *coverage.Table {
	lab := identitytest.NewLab(t)
	self := lab.AddNode("n0", "n0:7401").Enrolment()
	for i := 1; i < len(disks); i++ {
		address := fmt.Sprint("n", i, ":7401")
		if oneMachine {
			address = fmt.Sprint("n0:", 7401+i)
		}
		lab.AddNode(fmt.Sprint("n", i), address)
	}
	r := roster.New(lab.Registry().View(), self)
	table := coverage.New(time.Hour, r, disks[0] == "rebooted")
	switch disks[0] {
	case "rebooted":
		table.Doubt(false)
	case "copy":
		table.Distrust(time.Hour)
	case "blank":
		table.Lose(true)
	}
	ages, unproven, blank := make([]byte, r.Len()), r.NewSet(), r.NewSet()
	for i, disk := range disks {
		peer, _ := r.View.Node(fmt.Sprint("n", i))
		rank := r.RankOf(peer)
		ages[rank] = coverage.New(time.Hour, roster.New(r.View, peer.Enrolment), disk == "trusted").Ages(time.Hour)[rank]
		switch disk {
		case "rebooted":
			unproven.Add(rank)
		case "blank":
			blank.Add(rank)
		}
	}
	table.Merge(time.Hour, time.Hour, ages, unproven, nil, blank, r.OrderOf(r.Keys), false, nil)
	return table
}

func TestWhichDisksEndTheWaitOfBlankOnes(t *testing.T) {
	for disks, want := range map[string]bool{
		"blank blank trusted": true, "blank rebooted rebooted": true, "rebooted rebooted blank": true, "copy copy copy": true, "rebooted": true,
		"blank blank copy": false, "copy blank blank": false, "blank blank rebooted": false, "rebooted blank blank": false,
	} {
		table := meeting(t, strings.Fields(disks), false)
		if v := table.Judge(time.Hour); v.Earned != want || !want && !strings.Contains(v.Reason, "found --again") {
			t.Errorf("%s: it has earned trust: %t; %s", disks, v.Earned, v.Reason)
		}
		table.Found()
		if v := table.Judge(time.Hour); !v.Earned {
			t.Errorf("%s: on the operator's word: %s", disks, v.Reason)
		}
	}
}

func TestALabOnOneMachineOutlastsARebootAndALostDisk(t *testing.T) {
	for disks, want := range map[string]bool{"blank rebooted rebooted": true, "rebooted rebooted blank": true, "blank blank copy": false} {
		if v := meeting(t, strings.Fields(disks), true).Judge(time.Hour); v.Earned != want {
			t.Errorf("%s: it has earned trust: %t; %s", disks, v.Earned, v.Reason)
		}
	}
}
