package api

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/artifacts"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
)

// plantings put a text in each place where a request can, and are named by the field and the way.
func plantings(text string) map[string]client.Request {
	attached := func(name, content string) []client.Evidence {
		return []client.Evidence{must(client.Attach(name, strings.NewReader(content)))}
	}
	all := map[string]client.Request{
		"subject": {Subject: text}, "verdict": {Verdict: text}, "body": {Body: "see " + text + "."}, "run": {Run: text},
		"method": {Method: text}, "same_as": {SameAs: text},
		"body after hashes":           {Body: "sum=" + strings.Repeat("A", 43) + "=\nsum=" + strings.Repeat("E", 43) + "=\nseed = " + text},
		"body invisible":              {Body: strings.Join(strings.Split(text, ""), "\u200b")},
		"body data":                   {Body: "![](data:text/plain;base64," + base64.StdEncoding.EncodeToString([]byte(text)) + ") is it"},
		"evidence[1].uri":             {Evidence: []client.Evidence{{URI: "a"}, {URI: text}}},
		"evidence[0].uri escaped":     {Evidence: []client.Evidence{{URI: "https://a.example/100%?k=" + strings.ReplaceAll(url.QueryEscape(text), "+", "%20")}}},
		"evidence[0].uri attached":    {Evidence: attached("f", "\xff\x00"+text)},
		"evidence[0].uri UTF-16":      {Evidence: attached("f", "\xff\xfe"+strings.Join(strings.Split(text, ""), "\x00"))},
		"evidence[0].uri file's name": {Evidence: attached(text, "")},
	}
	if raw := hex.EncodeToString(fmt.Appendf(nil, "%32s", text)); len(raw) == 64 {
		all["evidence[0].sha256"] = client.Request{Evidence: []client.Evidence{{URI: "a", SHA256: raw}}}
	}
	for name, r := range all {
		if r.Kind = client.Observe; r.Subject == "" {
			r.Subject = "s"
		}
		if r.Verdict+r.SameAs == "" {
			r.Verdict = "v"
		}
		all[name] = r
	}
	return all
}

func seedOf(keyFile []byte) string {
	var file struct{ Seed string }
	must(0, json.Unmarshal(keyFile, &file))
	return file.Seed
}

func TestNoKindOfSecretIsPublishedInAnyField(t *testing.T) {
	n := enrolled(t)
	farNode, farAgent := n.lab.AddNode("far", ""), n.lab.AddAgent("dan", "far")
	n = n.restartOn(disktest.New())
	n.server.Keyring.Guard("Any long random text")
	for kind, secret := range map[string]string{
		"an agent's token": n.keys["bob"].Token, "that in lower case": strings.ToLower(n.keys["bob"].Token), "the operator's token": "Any long random text",
		"the authority's file": string(n.lab.Authority.File()), "the authority's key": seedOf(n.lab.Authority.File()),
		"a node's key": seedOf(farNode.File()), "an agent's key": seedOf(farAgent.File()),
	} {
		for place, request := range plantings(secret) {
			reply := n.post("/v1/claims", toJSON(request))
			if field, _, _ := strings.Cut(place, " "); reply.status != 422 || reply.json["field"] != field || !strings.Contains(reply.text, "take it out") {
				t.Errorf("%s in %s got %d %.200s", kind, place, reply.status, reply.text)
			}
		}
	}
	equal(t, "claims", n.store.Stats().Claims, 0)
}

func TestWhatOnlyLooksLikeASecretIsPublished(t *testing.T) {
	n := newTestNode(t)
	for _, text := range []string{seedOf(identity.NewAuthority().File()), "ABCDEFGHIJKLMNOPQRSTUVWXYZ"} {
		n.publish(n.ann, plantings(text)["body"])
		n.publish(n.ann, plantings(text)["evidence[0].uri attached"])
	}
}

func TestAClaimHasNoKindOfFieldThatTheGuardPassesOver(t *testing.T) {
	var check func(reflect.Type)
	check = func(field reflect.Type) {
		switch field.Kind() {
		case reflect.Struct:
			for inner := range field.Fields() {
				check(inner.Type)
			}
		case reflect.Pointer, reflect.Slice, reflect.Array:
			check(field.Elem())
		case reflect.Map, reflect.Interface:
			t.Errorf("the guard does not look inside %v", field)
		}
	}
	check(reflect.TypeFor[claim.Claim]())
}

func TestALargeFileIsSearchedAsASmallOneIs(t *testing.T) {
	n := newTestNode(t)
	n.server.Artifacts = must(artifacts.At(t.TempDir(), ""))
	token := n.keys["bob"].Token
	for _, planted := range []string{fmt.Sprintf("%%%X%s", token[0], token[1:]), "data:;base64," + base64.StdEncoding.EncodeToString([]byte(token))} {
		_, err := n.ann.PutArtifact(t.Context(), []byte(strings.Repeat("a line\n", 10_000)+planted))
		equal(t, planted, client.StatusCode(err), 422)
	}
}
