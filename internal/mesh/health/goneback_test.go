package health

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/internal/identity/identitytest"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func TestAReportKeepsWhoWentBackThoughThatNodePassesItOnWithout(t *testing.T) {
	lab := identitytest.NewLab(t)
	self := lab.AddNode("self", "self:1")
	lab.AddNode("peer", "peer:1")
	l := links.New(0, links.Config{Name: "self", Enrolment: self.Enrolment(), Registry: lab.Registry(), Rand: rand.New(rand.NewPCG(1, 1))})
	stripped := wire.Report{Key: l.Roster().Keys[1-l.Roster().Rank], Version: 1, Process: 2}
	whole := stripped
	whole.GoneBack = []uint64{7}
	for _, heard := range [][]wire.Report{{stripped, whole}, {whole, stripped}} {
		table := New(l, Config{})
		table.Hear(&wire.Health{Reports: heard})
		if got := table.reports[whole.Key].GoneBack; !slices.Equal(got, whole.GoneBack) {
			t.Errorf("after %+v it has %v", heard, got)
		}
	}
}
