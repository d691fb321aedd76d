package api

import (
	"bytes"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/explain"
	"tallowreach.example/echomem/internal/query/watch"
)

// encodedEvent is a watch's event up to its view, which is all that differs among the watches that share it.
type encodedEvent struct {
	text   []byte
	expiry [3]int64 // what its version says of expiry
}

// encodeWatchEvents spells each event as writeJSON spells a client.WatchEvent, but only for the first watch that has it.
func (s *server) encodeWatchEvents(c *call, params *watchParams, out *outbox, events []*watch.Event, peers *mesh.Status) error {
	rivals, err := s.encodeRivals(c, params, events)
	if err != nil {
		return err
	}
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
		for _, part := range [][]byte{encoded.text, rivals[i], end} {
			if err == nil {
				_, err = out.Write(part)
			}
		}
	}
	return err
}

// encodeRivals spells that field of each event, for a watch that wants it.
func (s *server) encodeRivals(c *call, params *watchParams, events []*watch.Event) (fields [][]byte, err error) {
	fields = make([][]byte, len(events))
	if !params.Rivals {
		return fields, nil
	}
	rivals, err := explain.Rivals(c, s.Queries, mapped(events, func(e *watch.Event) *query.Finding { return &e.Finding }), params.Joined)
	for i := 0; i < len(rivals) && err == nil; i++ {
		if len(rivals[i]) > 0 {
			b := bytes.NewBufferString(`"rivals":`)
			err = writeJSON(b, mapped(rivals[i], rivalOf))
			fields[i] = append(b.Bytes(), ',')
		}
	}
	return fields, err
}

// noView is how an event with an empty view ends.
var noView, _ = endOfEvent(client.View{})

func (s *server) startOfEvent(e *watch.Event) ([]byte, error) {
	b := buffers.Get().(*bytes.Buffer)
	defer recycle(b)
	b.WriteString("id: " + e.EventID + "\ndata: ")
	err := writeJSON(b, &client.WatchEvent{
		Finding: findingWith(e.Finding, e.Joined), Fell: e.Fell, OwnEvidence: e.OwnEvidence, Version: s.versionOf(e.Version),
		Hint: client.Hint(e.Hint), Past: client.Past(e.Past), Subjects: e.Subjects,
	})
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
