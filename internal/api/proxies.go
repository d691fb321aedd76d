package api

import (
	"slices"
	"strings"
	"time"
)

// A proxy may hold a reply back until it has a buffer full. X-Accel-Buffering stops only the nearest nginx, which removes it.
// So what a stream has said is pushed through by padding, padAfter later.
const (
	padBytes = 16 << 10 // nginx's buffers are 4 or 8 KiB
	padAfter = 500 * time.Millisecond
)

var (
	spaces       = strings.Repeat(" ", padBytes)
	proxyHeaders = []string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-Ip"}
)

// keptTE reports whether a call has come with the TE header that our clients send. nginx by default adds no header, but takes that one away.
func (c *call) keptTE() bool {
	return c.request.ProtoAtLeast(1, 1) && c.request.Header.Get("Te") == "trailers"
}

// direct reports whether a call shows that no proxy is in the way.
func (c *call) direct() bool {
	header := c.request.Header
	return c.keptTE() && !slices.ContainsFunc(proxyHeaders, func(name string) bool { return header[name] != nil })
}

func (c *call) padding() string {
	if c.direct() {
		return ""
	}
	return spaces
}
