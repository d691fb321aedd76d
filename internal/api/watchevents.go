package api

import (
	"bytes"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/watch"
)

// encodedEvent is a watch's event up to its view, which is all that differs among the watches that share it.
type encodedEvent struct {
	text   []byte
	expiry [3]int64 // what its version says of expiry
}

// encodeWatchEvents spells each event as writeJSON spells a client.WatchEvent, but only for the first watch that has it.
func (s *server) encodeWatchEvents(out *outbox, events []*watch.Event, peers *mesh.Status) error {
	view, version := viewOf(*peers), s.versionOf(query.Version{})
	expiry := [3]int64{version.Horizon.UnixMicro(), version.Loosened.UnixMicro(), version.LoosenedAt.UnixMicro()}
	current, err := endOfEvent(view)
	view.SyncedAt = nil // an outdated event's numbers are history, of a moment that is not known
	var outdated []byte
	for i := 0; i < len(events) && err == nil; i++ {
		e, end := events[i], current
		if e.Outdated && outdated == nil {
			if outdated, err = endOfEvent(view); err != nil {
				return err
			}
		}
		if e.Outdated {
			end = outdated
		}
		encoded, _ := e.Encoded.Load().(*encodedEvent)
		if encoded == nil || encoded.expiry != expiry {
			text, err := s.startOfEvent(e)
			if err != nil {
				return err
			}
			encoded = &encodedEvent{text, expiry}
			e.Encoded.Store(encoded)
		}
		if _, err = out.Write(encoded.text); err == nil {
			_, err = out.Write(end)
		}
	}
	return err
}

// noView is how an event with an empty view ends.
var noView, _ = endOfEvent(client.View{})

func (s *server) startOfEvent(e *watch.Event) ([]byte, error) {
	b := buffers.Get().(*bytes.Buffer)
	defer recycle(b)
	b.WriteString("id: " + e.EventID + "\ndata: ")
	err := writeJSON(b, &client.WatchEvent{Finding: findingWith(e.Finding, e.Joined), Fell: e.Fell, OwnEvidence: e.OwnEvidence, Version: s.versionOf(e.Version)})
	b.WriteString("\n\n")
	return bytes.Clone(bytes.TrimSuffix(b.Bytes(), noView)), err
}

// endOfEvent spells a view's fields, and all that follows them in an event.
func endOfEvent(view client.View) ([]byte, error) {
	var b bytes.Buffer
	err := writeJSON(&b, &view)
	b.WriteString("\n\n")
	return bytes.TrimPrefix(b.Bytes(), []byte("{")), err
}
