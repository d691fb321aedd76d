package mcp

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/client"
)

// A stalledNode answers nothing until its caller gives up.
type stalledNode struct{}

func (stalledNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/v1/status" {
		w := httptest.NewRecorder()
		_, _ = fmt.Fprint(w, "{}")
		return w.Result(), nil
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// host starts a session, and returns how to send a message and read the next.
func host(t *testing.T) (send func(members string), read func() string) {
	t.Helper()
	in, toServer := io.Pipe()
	fromServer, out := io.Pipe()
	node := client.New("http://node.invalid", "token", client.HTTPClient(&http.Client{Transport: stalledNode{}}))
	go func() { _ = New(node, "1", "").Run(t.Context(), Lines{In: in, Out: out}) }()
	t.Cleanup(func() { _, _ = toServer.Close(), fromServer.Close() })
	lines := bufio.NewReader(fromServer)
	send = func(members string) { _, _ = fmt.Fprintf(toServer, `{"jsonrpc":"2.0",%s}`+"\n", members) }
	read = func() string {
		line, _ := lines.ReadString('\n')
		return line
	}
	send(`"id":1,"method":"initialize","params":{"protocolVersion":"2025-06-18","capabilities":{},"clientInfo":{"name":"t","version":"1"}}`)
	read()
	send(`"method":"notifications/initialized"`)
	return send, read
}

func TestACancelledCallIsNotAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		send, read := host(t)
		for _, id := range []string{`"search"`, "7"} {
			send(`"id":` + id + `,"method":"tools/call","params":{"name":"search","arguments":{}}`)
			synctest.Wait()
			send(`"method":"notifications/cancelled","params":{"requestId":` + id + `}`)
			synctest.Wait()
			send(`"id":"ping","method":"ping"`)
			if reply := read(); !strings.Contains(reply, `"id":"ping"`) {
				t.Fatalf("after %s was cancelled, got %s", id, reply)
			}
		}
	})
}

func TestEachToolsSchemaHasProperties(t *testing.T) {
	send, read := host(t)
	send(`"id":2,"method":"tools/list"`)
	var reply struct {
		Result struct {
			Tools []struct {
				Name        string
				InputSchema map[string]any
			}
		}
	}
	if err := json.Unmarshal([]byte(read()), &reply); err != nil || len(reply.Result.Tools) == 0 {
		t.Fatalf("got %+v, %v", reply, err)
	}
	for _, tool := range reply.Result.Tools {
		if tool.InputSchema["properties"] == nil {
			t.Errorf("%s has none", tool.Name)
		}
	}
}

func TestAnEmptyTimeIsLeftOut(t *testing.T) {
	if got := withoutNulls([]byte(`{"at":"","body":"","built_at":""}`)); string(got) != `{"body":""}` {
		t.Errorf("got %s", got)
	}
}
