package cluster

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// The node hears all its peers, which may no longer hear it.
func TestAPolicyThatNoPeerConfirmsIsNotKnownToHold(t *testing.T) {
	for _, status := range []client.ClaimStatus{client.Local, client.Stored} {
		ctx, cancel := context.WithCancel(t.Context())
		var asked atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var reply any = client.Status{LabTime: time.Now(), View: client.View{Connected: 3, Roster: 3, SyncedAt: new(time.Now())}}
			if r.Method == http.MethodPost {
				if reply = (client.RecordsAdded{Status: status}); asked.Add(1) > 2 {
					cancel()
				}
			}
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(reply)
		}))
		err := (&Admin{node: client.New(node.URL, "token")}).AwaitMajority(ctx)
		cancel()
		node.Close()
		if (err == nil) != (status == client.Stored) {
			t.Errorf("records that are %s gave %v", status, err)
		}
	}
}
