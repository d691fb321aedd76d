package notify

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// Four nodes sign up to two claims each in one finding, and a state holds a beginning of each node's claims.
func TestEveryTwoSidesOfASplitAreToldApart(t *testing.T) {
	t.Parallel()
	start := time.Unix(1_800_000_000, 0).UTC()
	for name, clock := range map[string]func(node, nth int) int{
		"in turn":   func(node, nth int) int { return 4*nth + node },
		"in bursts": func(node, nth int) int { return 2*node + nth },
		"backdated": func(node, nth int) int { return 2*node - nth + 1 },
	} {
		var held [][4]int
		var versions []client.Version
		for n := 1; n < 81; n++ {
			counts, byNode := [4]int{n % 3, n / 3 % 3, n / 9 % 3, n / 27}, map[string]any{}
			var all []time.Time
			for node, count := range counts {
				for nth := range count {
					all = append(all, start.Add(time.Duration(clock(node, nth))*time.Second))
					byNode[fmt.Sprint(node)] = map[string]any{"steps": nth + 1, "latest": slices.MaxFunc(all[len(all)-nth-1:], time.Time.Compare)}
				}
			}
			var v client.Version
			told, _ := json.Marshal(map[string]any{"steps": len(all), "by_node": byNode,
				"earliest": slices.MinFunc(all, time.Time.Compare), "latest": slices.MaxFunc(all, time.Time.Compare)})
			if err := json.Unmarshal(told, &v); err != nil {
				t.Fatal(err)
			}
			held, versions = append(held, counts), append(versions, v)
		}
		wrong := 0
		for i, a := range held {
			for j, b := range held {
				if exceeds(versions[i], versions[j]) != (a[0] > b[0] || a[1] > b[1] || a[2] > b[2] || a[3] > b[3]) {
					wrong++
				}
			}
		}
		if wrong > 0 {
			t.Errorf("%s: %d of %d pairs are misjudged", name, wrong, len(held)*len(held))
		}
	}
}

func TestAnEarlierFirstClaimShowsALackUnlessItMayHaveExpired(t *testing.T) {
	t.Parallel()
	at := func(second int64) time.Time { return time.Unix(1_800_000_000+second, 0) }
	near, far := client.Version{Steps: 2, Earliest: at(0), Latest: at(2)}, client.Version{Steps: 2, Earliest: at(1), Latest: at(3)}
	if follows(far, near, false) || !follows(near, far, true) {
		t.Error("the state with the later claims passes for the other's successor")
	}
	far.Horizon = at(1)
	if !follows(far, near, false) {
		t.Error("a fall waits for a claim that has expired")
	}
}

func TestAListedFindingWhoseClocksAreAheadOfThePagersHasNotBegunAgain(t *testing.T) {
	t.Parallel()
	listed := time.Now()
	r := &run{state: &state{snapshot: snapshot{Standing: map[string]known{}, Fallen: map[string]known{}}}}
	e := client.WatchEvent{Finding: client.Finding{ID: "x", Count: 2, Claims: 2, FirstAt: listed.Add(-time.Minute), LastAt: listed.Add(-time.Second)}}
	r.remember(e, listed)
	e.Version = client.Version{Steps: 2, Earliest: listed.Add(time.Minute), Latest: listed.Add(time.Minute)}
	if next, news := r.nextNews(Report{WatchEvent: e}); news {
		t.Errorf("nothing changed, and the news is %+v", next)
	}
	e.FirstAt, e.LastAt = e.Version.Earliest, e.Version.Latest
	if next, news := r.nextNews(Report{WatchEvent: e}); !news || !next.Fell {
		t.Error("a finding whose claims are all new has not begun again")
	}
}
