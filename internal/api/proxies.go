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

// padding is empty unless the call shows that it came through a proxy. nginx by default shows it only by speaking HTTP/1.0.
func (c *call) padding() string {
	if c.request.ProtoAtLeast(1, 1) && !slices.ContainsFunc(proxyHeaders, func(name string) bool { return c.request.Header[name] != nil }) {
		return ""
	}
	return spaces
}
