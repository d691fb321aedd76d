package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/cluster"
)

// A lineClient speaks to `echomem mcp` without the SDK, which would send no bad line.
type lineClient struct {
	t   *testing.T
	in  io.Writer
	out *bufio.Reader
}

func startByLine(t *testing.T, node *cluster.Process) lineClient {
	server := mcpProcess(node, 0)
	in, err := server.StdinPipe()
	must(t, err)
	out, err := server.StdoutPipe()
	must(t, err)
	must(t, server.Start())
	t.Cleanup(func() { must(t, in.Close()); must(t, server.Wait()) })
	return lineClient{t, in, bufio.NewReader(out)}
}

func connectByLine(t *testing.T, node *cluster.Process, revision string) lineClient {
	c := startByLine(t, node)
	c.ask(`{"jsonrpc":"2.0","id":1,"method":"initialize","params":{"protocolVersion":"` + revision + `","capabilities":{},"clientInfo":{"name":"t","version":"1"}}}`)
	_, err := fmt.Fprintln(c.in, `{"jsonrpc":"2.0","method":"notifications/initialized"}`)
	must(t, err)
	return c
}

func (c lineClient) ask(line string) (reply any) {
	c.t.Helper()
	_, err := fmt.Fprintln(c.in, line)
	must(c.t, err)
	text, err := c.out.ReadBytes('\n')
	if err != nil {
		c.t.Fatalf("no answer to %.80q: %v", line, err)
	}
	must(c.t, json.Unmarshal(text, &reply))
	return reply
}

func TestMCPOutlivesMalformedLines(t *testing.T) {
	t.Parallel()
	c := connectByLine(t, startMCPLab(t, 1)[0], "2025-03-26")
	const ping = `{"jsonrpc":"2.0","id":7,"method":"ping"}`
	for line, code := range map[string]float64{
		"hello": -32700, `{"jsonrpc":"2.0","id":2,`: -32700, ping + ping: -32700, "\x00\xff": -32700,
		"42": -32600, "[]": -32600, "null": -32600, `{"id":3,"method":"ping"}`: -32600, "[1]": -32600,
		`"` + strings.Repeat("x", 17<<20) + `"`: -32600,
	} {
		if reply := c.ask(line); dig(reply, "error", "code") != code {
			t.Errorf("%.80q got %v, want the code %v", line, reply, code)
		}
		if reply := c.ask("\r\n " + ping + " \r"); dig(reply, "id") != 7.0 || dig(reply, "error") != nil {
			t.Errorf("after %.80q, a ping got %v", line, reply)
		}
	}
	if reply := c.ask("[" + ping + "]"); dig(reply, 0, "id") != 7.0 {
		t.Errorf("a batch got %v", reply)
	}
}

func TestMCPSignsNoAlteredText(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	c := connectByLine(t, node, "2025-06-18")
	observe := func(body string) any {
		return dig(c.ask(`{"jsonrpc":"2.0","id":2,"method":"tools/call","params":{"name":"observe","arguments":`+
			`{"subject":"s","verdict":"v","evidence":[{"uri":"log"}],"body":"`+body+`"}}}`), "result")
	}
	for body, cause := range map[string]string{`\ud800`: "surrogate", `a\udc00b`: "surrogate", "\xff": "UTF-8", `a","body":"b`: "duplicate"} {
		result := observe(body)
		if text := fmt.Sprint(dig(result, "content")); dig(result, "isError") != true || !containsAll(text, []string{cause, "body"}) {
			t.Errorf("the body %q got %s", body, text)
		}
	}
	if result := observe(`\ud83d\ude00 \ufffd`); dig(result, "isError") != nil {
		t.Errorf("sound text got %v", result)
	}
	if status, err := node.Node.Client(0).Status(t.Context()); err != nil || status.Claims != 1 {
		t.Errorf("the node holds %d claims, want 1: %v", status.Claims, err)
	}
}

func TestMCPKeepsToTheRevisionAgreed(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	for _, revision := range []string{"2024-11-05", "2025-06-18", "2025-11-25"} {
		if reply := connectByLine(t, node, revision).ask(`[{"jsonrpc":"2.0","id":7,"method":"ping"}]`); !strings.Contains(fmt.Sprint(reply), "has batches") {
			t.Errorf("under %s, a batch got %v", revision, reply)
		}
	}
	const meta = `"_meta":{"io.modelcontextprotocol/protocolVersion":"2026-07-28","io.modelcontextprotocol/clientCapabilities":{},` +
		`"io.modelcontextprotocol/clientInfo":{"name":"t","version":"1"}}`
	refusal := startByLine(t, node).ask(`{"jsonrpc":"2.0","id":2,"method":"tools/call","params":{` + meta + `,"name":"search","arguments":{"q":"\ud800"}}}`)
	if dig(refusal, "result", "isError") != true || dig(refusal, "result", "resultType") != "complete" {
		t.Errorf("a refusal is %v", refusal)
	}
}
