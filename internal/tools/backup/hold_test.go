package backup

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestNoClaimIsRestoredWhileARunningNodeWouldIgnoreTheHold(t *testing.T) {
	for name, c := range map[string]struct {
		other   client.Member
		state   client.State
		refused bool
	}{
		"upgraded":            {client.Member{FeatureLevel: holdsLevel, Health: client.OK}, client.Ready, false},
		"not upgraded":        {client.Member{FeatureLevel: holdsLevel - 1, Health: client.OK}, client.Ready, true},
		"alone in answering":  {client.Member{FeatureLevel: holdsLevel - 1, Health: client.OK}, client.CatchingUp, true},
		"dead":                {client.Member{FeatureLevel: holdsLevel - 1, Health: client.Silent}, client.Ready, false},
		"in a lab that waits": {client.Member{FeatureLevel: holdsLevel - 1, Health: client.Behind}, client.CatchingUp, false},
	} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"nodes": []client.Member{{Name: "asked", FeatureLevel: holdsLevel, Health: client.Behind}, c.other}})
		}))
		t.Cleanup(node.Close)
		h, err := newHold(t.Context(), client.New(node.URL, "token"), client.Status{Node: "asked", State: c.state, FeatureLevel: holdsLevel - 1}, &backedUp{name: "a backup", begin: func() bool { return false }})
		if err != nil {
			t.Fatal(err)
		}
		if err := h.place(t.Context(), 1, 2); (err != nil) != c.refused || h.placed == c.refused {
			t.Errorf("beside a node that is %s: %v", name, err)
		}
	}
}

func TestARestoreOfAFolderEndsTheHoldsFromBeforeAnyNumberOfRuns(t *testing.T) {
	var files []string
	for i := range 100 {
		files = append(files, fmt.Sprintf("%s/%010d-%x", snapshots, i+1, sha256.Sum256([]byte{byte(i)})))
	}
	for _, read := range [][]string{files[:1], files[:2], files[1:2], files[99:], files} {
		if got := readBy(nameOf(read), files); !slices.Equal(got, read) {
			t.Errorf("of a restore of %v it finds %v", read, got)
		}
		for _, file := range read {
			if got := readBy(nameOf(read), without(files, []string{file})); got != nil {
				t.Errorf("without %s it finds %v", file, got)
			}
		}
	}
}

func TestAHalfUpgradedLabThatWaitsIsRestoredThroughAnUpgradedNode(t *testing.T) {
	for name, c := range map[string]struct {
		through string
		other   client.Member
		refused bool
	}{
		"upgraded":           {"old", client.Member{FeatureLevel: holdsLevel, Health: client.Behind}, true},
		"upgraded and asked": {"other", client.Member{FeatureLevel: holdsLevel, Health: client.Behind}, false},
		"not upgraded":       {"old", client.Member{FeatureLevel: holdsLevel - 1, Health: client.Behind}, false},
		"dead":               {"old", client.Member{FeatureLevel: holdsLevel, Health: client.Silent}, false},
		"ephemeral":          {"old", client.Member{FeatureLevel: holdsLevel, Health: client.Behind, Ephemeral: true}, false},
	} {
		c.other.Name = "other"
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"nodes": []client.Member{{Name: "old", FeatureLevel: holdsLevel - 1, Health: client.Behind}, c.other}})
		}))
		t.Cleanup(node.Close)
		start := client.Status{Node: c.through, State: client.CatchingUp, FeatureLevel: holdsLevel - 1}
		if _, err := newHold(t.Context(), client.New(node.URL, "token"), start, new(backedUp)); (err != nil) != c.refused {
			t.Errorf("beside a node that is %s: %v", name, err)
		}
	}
}
