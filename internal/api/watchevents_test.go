package api

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/watch"
)

func TestASharedEventIsSpeltWithEachWatchsOwnView(t *testing.T) {
	n := newTestNode(t)
	s := n.server
	finding := query.Finding{Subject: "two\nlines", Body: `"connected":0}`, Count: 2}
	events := []*watch.Event{
		{EventID: "a", Finding: finding, Outdated: true, OwnEvidence: 1},
		{EventID: "b", Finding: finding, Fell: true, Version: query.Version{Steps: 1}},
	}
	for _, peers := range []mesh.Status{{Connected: 5, Roster: 5, SyncedAt: time.Now()}, {Connected: 4, Roster: 5}, {}} {
		var got, want bytes.Buffer
		for _, e := range events {
			whole := client.WatchEvent{Finding: findingOf(e.Finding), Fell: e.Fell, OwnEvidence: e.OwnEvidence, Version: s.versionOf(e.Version), View: viewOf(peers)}
			if e.Outdated {
				whole.SyncedAt = nil
			}
			want.WriteString("id: " + e.EventID + "\ndata: ")
			must(0, writeLine(&want, &whole))
			want.WriteString("\n")
		}
		var out outbox
		must(0, s.encodeWatchEvents(nil, new(watchParams), &out, events, &peers))
		must(0, out.sendTo(&got))
		equal(t, "the events", got.String(), want.String())
	}
}

func TestEachOfACrowdOfWatchesGetsItsOwnEvents(t *testing.T) {
	n := newTestNode(t)
	subjects := []string{"a", "b", "c"}
	var watches []*client.Stream[client.WatchEvent]
	for i := range int(stepGap/gapForEach) + 10 {
		watches = append(watches, must(n.ann.Watch(soon(t), client.Threshold{MinCount: 1, Prefix: subjects[i%3]}, "")))
	}
	for _, verdict := range []string{"first", "second"} {
		for _, subject := range subjects {
			n.publish(n.bob, observe(subject, verdict))
		}
		for i, watch := range watches {
			e := must(watch.Next())
			equal(t, "the event", e.Subject+" "+e.Verdict, subjects[i%3]+" "+verdict)
		}
	}
	for _, watch := range watches {
		watch.Close()
	}
}

func TestAFindingCanBeReadWithoutItsWitnesses(t *testing.T) {
	n := newTestNode(t)
	n.publish(n.ann, observe("s", "v"))
	id := n.publish(n.bob, observe("s", "v")).Finding
	whole, brief := must(n.ann.Finding(t.Context(), id)), must(n.ann.FindingNumbers(t.Context(), id))
	equal(t, "the witnesses", len(whole.Witnesses), 2)
	whole.Witnesses, whole.Version.ByNode, whole.View = nil, nil, brief.View
	equal(t, "the rest is the same", reflect.DeepEqual(brief, whole), true)
}
