package main

import (
	"encoding/json"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAVoidThroughAnOlderNodeDoubtsWhatItCannotName(t *testing.T) {
	for reply, uncovered := range map[string]int{
		`{}`: 0,
		`{"claims":2,"spans":[{"since":"2031-03-04T09:00:00Z","until":"2031-03-04T09:00:01Z"}]}`: 2,
		`{"uncovered":3}`: 3,
	} {
		var m client.Misdated
		if err := json.Unmarshal([]byte(reply), &m); err != nil {
			t.Fatal(err)
		}
		if m = withOlderNodesDoubt(m); m.Uncovered != uncovered || len(m.Doubts) != min(uncovered, 1) {
			t.Errorf("%s gave %+v", reply, m)
		}
	}
}
