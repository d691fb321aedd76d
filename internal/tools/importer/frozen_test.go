package importer

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

// frozenNode lets every call time out after a minute.
type frozenNode struct{}

func (frozenNode) RoundTrip(*http.Request) (*http.Response, error) {
	time.Sleep(time.Minute)
	return nil, &net.OpError{Op: "read", Err: os.ErrDeadlineExceeded}
}

func TestAnImportLeavesAFrozenNodeAsSoonAsAnyOtherCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := client.New("http://node.invalid", "token", client.HTTPClient(&http.Client{Transport: frozenNode{}}))
		requests := []json.RawMessage{[]byte(`{"kind":"observe","subject":"s","verdict":"v"}`)}
		began := time.Now()
		_, err := new(Import).publishBatch(t.Context(), node, requests)
		if took := time.Since(began); err == nil || took.Round(time.Minute) != 2*time.Minute {
			t.Errorf("it ended after %v, where two attempts take two minutes: %v", took, err)
		}
	})
}
