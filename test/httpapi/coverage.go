package httpapi

import (
	"fmt"
	"net/http"
	"time"
)

// Coverage is what a reply says that it covers.
type Coverage struct {
	Connected int `json:"connected"`
	Roster    int `json:"roster"`
	// SyncedAt is in microseconds since 1970 on the node's clock. It is 0 if the reply gave none.
	SyncedAt int64 `json:"synced_at,omitempty"`
	// Via names the peer that answered for the node, if any did.
	Via string `json:"via,omitempty"`
}

// Full reports whether the reply speaks for the whole lab.
func (c Coverage) Full() bool { return c.Roster > 0 && c.Connected == c.Roster }

// Coverage reads the reply's headers. It gives zeros for one that is absent or malformed.
func (r Reply) Coverage() Coverage { return coverageOf(r.Header) }

func coverageOf(header http.Header) (c Coverage) {
	if _, err := fmt.Sscanf(header.Get("Echomem-Connected"), "%d/%d", &c.Connected, &c.Roster); err != nil {
		return Coverage{}
	}
	if at, err := time.Parse(time.RFC3339Nano, header.Get("Echomem-Synced-At")); err == nil {
		c.SyncedAt = at.UnixMicro()
	}
	c.Via = header.Get("Echomem-Via")
	return c
}
