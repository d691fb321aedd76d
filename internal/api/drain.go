package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
)

// perPending is what each pending claim adds to the time that a drain may take. Every try asks two hosts about
// the whole pool again, a few thousand ids to a round trip, so no fixed time would do for every pool.
const perPending = 250 * time.Microsecond

func (s *server) routeDrain() {
	handle(s, route{
		id: "drain", method: http.MethodPost, path: "/v1/drain", slots: s.limits.reads,
		summary: "Wait a while for all that this node holds to be flushed on other hosts",
		gives:   map[int]content{http.StatusOK: jsonOf[client.Drained](s)},
	}, s.drain)
}

// drain starts its reply with spaces while it waits, so that no client or proxy takes the node for frozen.
func (s *server) drain(c *call, _ *OperatorParams) error {
	ctx, cancel := context.WithTimeout(c.Context, readDeadline+time.Duration(s.Store.Stats().Pending)*perPending)
	defer cancel()
	outcome := make(chan client.Drained, 1)
	go func() {
		if holders, err := s.Mesh.Drain(ctx); err != nil {
			outcome <- client.Drained{Reason: err.Error(), NoHolder: errors.Is(err, mesh.ErrNoHolder)}
		} else {
			outcome <- client.Drained{Drained: true, Holders: holders}
		}
	}()
	for beats := time.Tick(heartbeat); ; {
		select {
		case drained := <-outcome:
			if c.started {
				return writeLine(c, &drained)
			}
			return c.reply(http.StatusOK, &drained)
		case <-beats:
		}
		if !c.started {
			c.writer.Header().Set("X-Accel-Buffering", "no")
			c.start(http.StatusOK, jsonType)
		}
		if _, err := io.WriteString(c, " "+c.padding()); err != nil {
			return err
		}
		if err := c.control.Flush(); err != nil {
			return err
		}
	}
}
