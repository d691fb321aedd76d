package notify

import (
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// mostFalls is how many of the latest falls are remembered.
const mostFalls = 1000

// falls has the findings whose last report was a fall, the oldest first.
type falls []fallen

// fallen is a finding's version when it fell.
type fallen struct {
	ID      string    `json:"id"`
	Records int       `json:"records,omitzero"`
	Latest  time.Time `json:"latest,omitzero"`
	// Steps counts its claims by the node on which they were signed.
	Steps map[string]int `json:"steps,omitempty"`
}

func (f *falls) note(e client.WatchEvent) {
	*f = slices.DeleteFunc(*f, func(other fallen) bool { return other.ID == e.ID })
	if !e.Fell {
		return
	}
	fall := fallen{ID: e.ID, Records: e.Version.Records, Latest: e.Version.Latest, Steps: map[string]int{}}
	for node, share := range e.Version.ByNode {
		fall.Steps[node] = share.Steps
	}
	*f = append((*f)[max(len(*f)+1-mostFalls, 0):], fall)
}

// overtake reports whether one of a group fell at a later version than this.
func (f *falls) overtake(group []string, v client.Version) bool {
	return slices.ContainsFunc(*f, func(fall fallen) bool { return slices.Contains(group, fall.ID) && fall.isAfter(v) })
}

// isAfter reports whether a version lacks something that the fall had, and has no claim that it lacked.
func (fall *fallen) isAfter(v client.Version) bool {
	if v.Latest.After(fall.Latest) {
		return false
	}
	for node, share := range v.ByNode {
		if share.Steps > fall.Steps[node] {
			return false
		}
	}
	for node, steps := range fall.Steps {
		if v.ByNode[node].Steps < steps {
			return true
		}
	}
	return v.Records < fall.Records
}
