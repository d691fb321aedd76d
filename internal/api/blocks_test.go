package api

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
)

func (n *testNode) exportLines() []string {
	var out bytes.Buffer
	if err := n.ann.Export(n.t.Context(), &out); err != nil {
		n.t.Fatal(err)
	}
	return strings.Split(strings.TrimSuffix(out.String(), "\n"), "\n")
}

func (n *testNode) importText(text string) (results []client.ImportResult) {
	err := n.ann.Import(n.t.Context(), strings.NewReader(text), func(r client.ImportResult) error {
		results = append(results, r)
		return nil
	})
	if err != nil {
		n.t.Fatal(err)
	}
	return results
}

func TestImportTakesAnyOrderAsFilesAreSaved(t *testing.T) {
	n := newTestNode(t)
	root := n.publish(n.ann, observe("s", "v")).ID
	for range 2 { // more than one window
		must(n.bob.PublishBatch(t.Context(), slices.Repeat([]client.Request{relay(root)}, client.MaxBatch)))
	}
	lines := n.exportLines()
	slices.Reverse(lines)

	fresh := n.restartOn(disktest.New())
	first := fresh.importText(lines[0])[0]
	if first.Status != client.Pending || !slices.Equal(first.Missing, []string{root}) {
		t.Errorf("got %+v", first)
	}
	results := fresh.importText("\ufeff" + strings.Join(lines, "\r\n \r\n"))
	equal(t, "answers", len(results), len(lines))
	for i, r := range results {
		if r.Status != client.Accepted || r.Line != 2*i+1 || !strings.Contains(lines[i], r.ID) {
			t.Fatalf("answer %d is %+v", i, r)
		}
	}
	crashed := fresh.restartOn(fresh.disk.Crash(nil))
	equal(t, "digest after a crash", crashed.get("/v1/status").json["digest"], n.get("/v1/status").json["digest"])
	equal(t, "an empty import", len(fresh.importText("")), 0)
}

func TestImportRefusesLineByLine(t *testing.T) {
	n, otherLab := newTestNode(t), newTestNode(t)
	otherLab.publish(otherLab.ann, observe("s", "v"))
	good := must(n.ann.Block(t.Context(), n.publish(n.ann, observe("s", "v")).ID))
	changed := func(change func(*client.Block)) string {
		b := client.Block{ID: good.ID, Payload: bytes.Clone(good.Payload), Signature: bytes.Clone(good.Signature)}
		change(&b)
		return toJSON(b)
	}
	cases := [][2]string{
		{"request", "not JSON"},
		{"request", strings.Repeat("x", 3*maxLineBytes)},
		{"payload", `{"payload":"!"}`},
		{"payload", changed(func(b *client.Block) { b.Payload = append(b.Payload, 0) })},
		{"payload", otherLab.exportLines()[0]},
		{"id", changed(func(b *client.Block) { b.ID = absentID(1) })},
		{"id", changed(func(b *client.Block) { b.Payload = bytes.Replace(b.Payload, []byte("asav"), []byte("asaw"), 1) })},
		{"signature", changed(func(b *client.Block) { b.Signature[3] ^= 1 })},
		{"signature", changed(func(b *client.Block) { b.Signature = b.Signature[:63] })},
	}
	fresh := n.restartOn(disktest.New())
	text := strings.Join(mapped(cases, func(c [2]string) string { return c[1] }), "\n")
	results := fresh.importText(text)
	equal(t, "answers", len(results), len(cases))
	for i, r := range results {
		if r.Status != client.Refused || r.Line != i+1 || r.Error.Field != cases[i][0] {
			t.Errorf("line %d: got %+v, %v; want a refusal of %s", i+1, r, r.Error, cases[i][0])
		}
	}
	wantFields(t, fresh.get("/v1/status"), 200, `{"claims":0,"pending":0}`)
	equal(t, "a good line after them", fresh.importText(text + "\n" + toJSON(good))[len(cases)].Status, client.Accepted)
}

func TestImportDoesNotWaitForTheClientToRead(t *testing.T) {
	t.Parallel()
	const lines = 60_000 // the request and the reply each overflow the sockets' buffers
	text := strings.Repeat(fmt.Sprintf(`{"id":%q,"payload":"%s"}`+"\n", absentID(1), strings.Repeat("AAAA", 40)), lines)
	reply := newTestNode(t).sendThenRead("/v1/blocks", len(text), text)
	equal(t, "answers", strings.Count(reply.text, `"refused"`), lines)
}
