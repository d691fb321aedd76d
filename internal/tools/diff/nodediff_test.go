package diff

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// A fakeNode holds ids in order, and serves them in short pages. Real nodes
// that can reach each other would not stay different.
type fakeNode struct {
	ids     []string
	records string
	horizon *time.Time
	listed  atomic.Int64
}

func (n *fakeNode) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/status" {
		older := n.ids
		if before, err := time.Parse(time.RFC3339, r.FormValue("before")); err == nil {
			older = below(older, before)
		}
		_ = json.NewEncoder(w).Encode(client.Status{ClaimsDigest: fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, older))), MembershipDigest: n.records, Horizon: n.horizon})
		return
	}
	start, _ := slices.BinarySearch(n.ids, r.FormValue("after")+" ")
	page := client.IDPage{IDs: n.ids[start:]}
	if len(page.IDs) > 7 {
		page.IDs, page.Next = page.IDs[:7], page.IDs[6]
	}
	n.listed.Add(int64(len(page.IDs)))
	_ = json.NewEncoder(w).Encode(page)
}

func below(ids []string, t time.Time) []string {
	end, _ := slices.BinarySearch(ids, lowestID(t.UnixMicro()))
	return ids[:end]
}

func idAt(second int64) string { return claim.MakeID(uint64(second)*1e6, [32]byte{1}).String() }

func compare(t rapid.TB, a, b *fakeNode, o Options) Difference {
	serverA, serverB := httptest.NewServer(a), httptest.NewServer(b)
	defer serverA.Close()
	defer serverB.Close()
	o.OnProgress = func(int64) {}
	d, err := Compare(context.Background(), client.New(serverA.URL, ""), client.New(serverB.URL, ""), o)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestDifferenceIsExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := new(fakeNode), &fakeNode{records: rapid.SampledFrom([]string{"", "", "revoked"}).Draw(t, "records")}
		var onlyA, onlyB []string
		// From 1970 to beyond the present.
		for _, second := range slices.Compact(slices.Sorted(slices.Values(rapid.SliceOf(rapid.Int64Range(0, 1<<33)).Draw(t, "times")))) {
			switch id := idAt(second); rapid.IntRange(0, 5).Draw(t, "holder") {
			case 4:
				a.ids, onlyA = append(a.ids, id), append(onlyA, id)
			case 5:
				b.ids, onlyB = append(b.ids, id), append(onlyB, id)
			default:
				a.ids, b.ids = append(a.ids, id), append(b.ids, id)
			}
		}
		options := Options{Limit: 1000}
		if rapid.Bool().Draw(t, "bounded") {
			options.Before = time.Unix(rapid.Int64Range(1, 1<<33).Draw(t, "before"), 0)
			onlyA, onlyB = below(onlyA, options.Before), below(onlyB, options.Before)
		}
		d := compare(t, a, b, options)
		equal := len(onlyA)+len(onlyB) == 0 && b.records == ""
		if !slices.Equal(d.OnlyA, onlyA) || !slices.Equal(d.OnlyB, onlyB) || d.More || d.Equal != equal || d.RecordsDiffer != (b.records != "") {
			t.Fatalf("got %+v, want %v and %v", d, onlyA, onlyB)
		}
	})
}

func TestRecentDifferenceListsLittle(t *testing.T) {
	a := new(fakeNode)
	for second := range int64(2000) {
		a.ids = append(a.ids, idAt(second))
	}
	for _, records := range []string{"", "revoked"} {
		a.listed.Store(0)
		d := compare(t, a, &fakeNode{ids: a.ids[:1997], records: records}, Options{Limit: 2})
		if !slices.Equal(d.OnlyA, a.ids[1997:1999]) || !d.More || a.listed.Load() != 3 {
			t.Errorf("with records %q, got %+v after listing %d ids", records, d, a.listed.Load())
		}
	}
}

func TestIDsThatOneNodeHasLetExpireAreNoDifference(t *testing.T) {
	kept, expired, recent, lost := idAt(10), idAt(20), idAt(100), idAt(110)
	horizon := new(time.Unix(100, 0))
	collected := &fakeNode{ids: []string{kept, recent}, horizon: horizon}
	for _, c := range []struct {
		other *fakeNode
		onlyB []string
	}{
		{&fakeNode{ids: []string{kept, expired, recent}}, nil},
		{&fakeNode{ids: []string{kept, expired, recent, lost}, horizon: new(time.Unix(15, 0))}, []string{lost}},
		{&fakeNode{ids: []string{kept, expired, recent}, horizon: horizon}, []string{expired}},
	} {
		if d := compare(t, collected, c.other, Options{Limit: 1}); !slices.Equal(d.OnlyB, c.onlyB) || d.Equal != (c.onlyB == nil) || d.More {
			t.Errorf("against %v, got %+v", c.other.ids, d)
		}
	}
}
