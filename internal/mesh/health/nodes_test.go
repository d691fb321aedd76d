package health

import (
	"testing"

	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAFullNodeMustReportItsLevelToBeTakenForUpgraded(t *testing.T) {
	for _, c := range []struct {
		report wire.Report
		want   int
	}{
		{wire.Report{}, 4},
		{wire.Report{State: uint8(Slow), Why: SlowDisk}, 4},
		{wire.Report{Full: true, Level: 4}, 4},
		{wire.Report{Full: true}, 3},
		{wire.Report{State: uint8(CatchingUp), Why: SlowDisk}, 3},
	} {
		n := Node{MayHaveGoneBack: mayHaveGoneBack(&c.report)}
		if got := n.SureLevel(4); got != c.want {
			t.Errorf("%+v: level %d", c.report, got)
		}
	}
}
