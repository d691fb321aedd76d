package client

import (
	"cmp"
	"fmt"
	"net/http"
	"time"
)

// The headers in which every reply under /v1 gives its View.
const (
	ConnectedHeader = "Echomem-Connected" // such as 3/5
	SyncedAtHeader  = "Echomem-Synced-At" // RFC 3339, or "never"
)

// ViaHeader names the peer that gave an answer for a node that is catching up. LocalHeader, as "true" in a request, forbids that.
const (
	ViaHeader   = "Echomem-Via"
	LocalHeader = "Echomem-Local"
)

// PreferBrief is the Prefer header of BriefStatus.
const PreferBrief = "return=minimal"

// View says how much of the lab an answer reflects.
type View struct {
	Connected int        `json:"connected" doc:"The nodes whose acknowledged claims and records this node holds, as of at most 5 s ago. It counts itself."`
	Roster    int        `json:"roster" doc:"The nodes in the lab."`
	SyncedAt  *time.Time `json:"synced_at" doc:"The answer reflects all that the connected nodes acknowledged before this; null if never."`
	Via       string     `json:"via,omitempty" doc:"The peer that answered, if this node is catching up. The rest is then what that one covers."`
}

// Partial reports whether the node covers only part of the lab, so that counts may be wrong either way.
func (v View) Partial() bool { return v.Connected < v.Roster }

// Least returns what an answer covers that is made of two replies: the smaller part of the lab, as of the earlier time.
// The zero View stands for no reply.
func (v View) Least(other View) View {
	if v.Roster == 0 {
		return other
	} else if other.Roster == 0 {
		return v
	}
	if other.Roster-other.Connected > v.Roster-v.Connected {
		v.Connected, v.Roster = other.Connected, other.Roster
	}
	v.Via = cmp.Or(v.Via, other.Via)
	if other.SyncedAt == nil || v.SyncedAt != nil && other.SyncedAt.Before(*v.SyncedAt) {
		v.SyncedAt = other.SyncedAt
	}
	return v
}

// Caveat says in a phrase what a partial view does to an answer. It is empty for a whole one.
func (v View) Caveat() string {
	if !v.Partial() {
		return ""
	}
	return fmt.Sprintf("this node sees only part of the lab (%d of %d nodes), so counts may be too high or too low and findings missing", v.Connected, v.Roster)
}

// viewOf returns nil for a reply that is not a node's.
func viewOf(header http.Header) *View {
	v := View{Via: header.Get(ViaHeader)}
	if _, err := fmt.Sscanf(header.Get(ConnectedHeader), "%d/%d", &v.Connected, &v.Roster); err != nil {
		return nil
	}
	if at, err := time.Parse(time.RFC3339, header.Get(SyncedAtHeader)); err == nil {
		v.SyncedAt = &at
	}
	return &v
}
