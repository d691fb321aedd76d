package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// A node of release 0.5.0 refuses a parameter that it does not know.
func TestNextSendsGiveUpOnlyIfItIsGiven(t *testing.T) {
	sent := make(chan string, 1)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/next" {
			sent <- r.URL.Query().Get("give_up")
		}
		_, _ = io.WriteString(w, "{}")
	}))
	defer node.Close()
	t.Setenv("ECHOMEM_API", node.URL)
	t.Setenv("ECHOMEM_TOKEN", "t")
	for want, args := range map[string][]string{"": {"next"}, "3": {"next", "--give-up=3"}} {
		root := newRootCommand()
		root.SetArgs(args)
		root.SetOut(io.Discard)
		must(t, root.ExecuteContext(t.Context()))
		if got := <-sent; got != want {
			t.Errorf("%v sends %q", args, got)
		}
	}
}
