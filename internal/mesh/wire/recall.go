package wire

import (
	"time"

	"tallowreach.example/echomem/claim"
)

// Recall asks which of some claims the receiver had accepted Ago before the Clock of its Hello. Only 0.5.0 asks.
type Recall struct {
	Clock, Ago time.Duration
	IDs        []claim.ID
}

// Recalled answers a Recall, with Accepted or Absent for each id. An empty one, which is all that later releases send, says that it is not known.
type Recalled struct{ Held []Holding }

func (*Recall) kind() kind   { return kindRecall }
func (*Recalled) kind() kind { return kindRecalled }

func (m *Recall) fields(c *codec) {
	c.duration(1, &m.Clock)
	c.duration(2, &m.Ago)
	c.ids(3, &m.IDs)
}

func (m *Recalled) fields(c *codec) {
	list(c, 1, &m.Held, 1, func(h *Holding) { number(c, bare, h) })
}
