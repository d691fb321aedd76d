package api

import (
	"net/http"
	"time"
)

// progressHeader asks for a 100 Continue every progressEvery while a request's body is arriving. Buffers on the way may
// take minutes of an upload at once, so its sender cannot tell a narrow line from a frozen node. It has to be asked for,
// since some clients fail on a 100 that they did not expect. nginx takes one for the reply, so progressIfHeader asks only where keptTE holds.
const (
	progressHeader   = "Echomem-Progress"
	progressIfHeader = "Echomem-Progress-If"
	progressEvery    = 15 * time.Second
)

// reportProgress is called between the parts of a body.
func (c *call) reportProgress(now time.Time) {
	if c.reportedAt.IsZero() {
		c.reportedAt = now
	}
	if now.Sub(c.reportedAt) < progressEvery || c.started || !c.request.ProtoAtLeast(1, 1) {
		return
	} else if header := c.request.Header; header.Get(progressHeader) != "true" || header.Get(progressIfHeader) == "direct" && !c.keptTE() {
		return
	}
	c.reportedAt = now
	_ = c.control.SetWriteDeadline(now.Add(patience))
	c.writer.WriteHeader(http.StatusContinue)
}

// reportingProgress goes on reporting while work passes on a body that has arrived.
func (c *call) reportingProgress(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	for tick := time.Tick(time.Second); ; {
		select {
		case err := <-done:
			return err
		case now := <-tick:
			c.reportProgress(now)
		}
	}
}
