package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// restoreInPieces restores an export of two pieces and a policy. The node expires so many claims with each piece.
// It returns the order in which the node got them.
func restoreInPieces(t *testing.T, expires int) (got []string, err error) {
	lab := identitytest.NewLab(t)
	policy := lab.Retain(identity.Retention{Claims: 10, AtLeast: time.Hour, Step: time.Minute})
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		var given client.Records
		if r.URL.Path == "/v1/blocks" {
			got = append(got, "piece")
			w.Header().Set(client.LinesHeader, "1")
		} else if json.Unmarshal(body, &given) == nil && slices.ContainsFunc(given.Records, func(r []byte) bool { return bytes.Equal(r, policy) }) {
			got = append(got, "policy")
		}
		_, _ = fmt.Fprintf(w, `{"status": "accepted", "expired": %d}`+"\n", expires*len(got))
	}))
	defer node.Close()
	head, _ := json.Marshal(header{Format: formatName, Version: formatVersion, Records: lab.Records()})
	export := fmt.Sprintf("%s\n%s\n{}\n"+`{"end":{"blocks":2}}`, head, strings.Repeat("x", pieceBytes))
	_, err = Restore(t.Context(), client.New(node.URL, "token"), strings.NewReader(export), func(int64, int64) {}, nil)
	return got, err
}

func TestThePolicyIsRestoredAfterTheClaims(t *testing.T) {
	if got, err := restoreInPieces(t, 0); err != nil || !slices.Equal(got, []string{"piece", "piece", "policy"}) {
		t.Errorf("the node got %v: %v", got, err)
	}
}

func TestARestoreThatExpiryInterruptsFails(t *testing.T) {
	if _, err := restoreInPieces(t, 1); err == nil || !strings.Contains(err.Error(), "retain --all") {
		t.Errorf("got %v", err)
	}
}

func TestNothingIsRestoredUntilTheNodesHaveTheZonesThatItRequires(t *testing.T) {
	for _, zone := range []string{"", "east"} {
		lab := identitytest.NewLab(t)
		key := lab.AddNode("rack1", "127.0.0.1:1")
		registry := lab.Registry()
		key.Zone = zone
		required, err := lab.Authority.RequireZones()
		if err := errors.Join(err, registry.Announce(key, "127.0.0.1:2", "127.0.0.1")); err != nil {
			t.Fatal(err)
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(client.Records{Records: registry.View().Records()})
		}))
		t.Cleanup(node.Close)
		_, err = planMerge(t.Context(), client.New(node.URL, "token"), "ann", [][]byte{required})
		if (err != nil) != (zone == "") || err != nil && !strings.Contains(err.Error(), "have none: rack1") {
			t.Errorf("in the zone %q: %v", zone, err)
		}
	}
}

// A lab of over 1.28 million records has a header of over 256 MiB.
func TestAHeaderOfAnyLengthIsRead(t *testing.T) {
	const chunks, inChunk = 260, 1 << 10
	chunk := strings.Repeat(`"`+strings.Repeat("A", 1<<10)+`",`, inChunk)
	parts := []io.Reader{strings.NewReader(`{"format":"echomem-export","version":1,"top_count":2,"records":[`)}
	for range chunks {
		parts = append(parts, strings.NewReader(chunk))
	}
	head, lines, err := readHeader(io.MultiReader(append(parts, strings.NewReader(`""]}`+"\r\nnext\n"))...))
	if err != nil || len(head.Records) != chunks*inChunk+1 || !lines.Scan() || lines.Text() != "next" {
		t.Fatalf("it read %d records: %v", len(head.Records), err)
	}
}

func TestAHeaderWithNoEndIsRefused(t *testing.T) {
	for start, rest := range map[string]string{`"node":"`: "a", `"records":[`: `"",`, `"other":[[`: "0,"} {
		header := io.MultiReader(strings.NewReader(`{"format":"echomem-export",`+start), strings.NewReader(strings.Repeat(rest, 2*mostRecords)))
		if _, _, err := readHeader(header); !errors.Is(err, errHeaderTooLarge) {
			t.Errorf("%s%s: %v", start, rest, err)
		}
	}
}

func FuzzReadHeader(f *testing.F) {
	f.Add(newExporter(f).export(0, 2))
	f.Fuzz(func(t *testing.T, file []byte) {
		if head, lines, err := readHeader(bytes.NewReader(file)); err == nil && (head.Format != formatName || lines == nil) {
			t.Fatalf("it took %+v for a header", head)
		}
	})
}
