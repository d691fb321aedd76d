package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sarif"
)

const (
	batchBytes   = 1 << 20 // a batch closes once it is past this
	listedErrors = 1000
)

// A Summary counts what became of a file's items.
type Summary struct {
	Format Format `json:"format"`
	// Published is the sum of Stored, Local and Pending.
	Published int                `json:"published"`
	Stored    int                `json:"stored"`
	Local     int                `json:"local"`
	Pending   int                `json:"pending"`
	Refused   int                `json:"refused"`
	Skipped   int                `json:"skipped"`
	SkippedAs map[sarif.Skip]int `json:"skipped_as"`
	// Errors holds the first 1,000 refusals.
	Errors []Refusal `json:"errors"`
}

// A Refusal names an item that was not published, and why.
type Refusal struct {
	Where string `json:"where"`
	Cause string `json:"cause"`
}

// An Import takes the items of one Source, in order. All callbacks must be set.
type Import struct {
	OnRefusal  func(Refusal)
	OnProgress func(items int)
	OnEnd      func()
	Summary    Summary
}

// Publish sends every good item to the node. A bad item is refused alone. Batches
// go one at a time, so that a parent is accepted before the lines that cite it.
// After an error, Summary covers the items before the one that the error names.
func (im *Import) Publish(ctx context.Context, node *client.Client, source *Source) error {
	return im.each(source, func(batch []Item) error {
		var requests []json.RawMessage
		for _, item := range batch {
			if item.Request != nil {
				requests = append(requests, item.Request)
			}
		}
		if len(requests) == 0 {
			return nil
		}
		results, err := node.PublishBatchJSON(ctx, requests)
		if err != nil {
			return fmt.Errorf("stopped at %s (importing again adds messages, but never raises a count): %w", batch[0].Where, err)
		}
		for i := range batch {
			if batch[i].Request != nil {
				batch[i].Err, results = im.Summary.count(results[0]), results[1:]
			}
		}
		return nil
	})
}

// List hands the request of every readable item to show, and publishes nothing.
func (im *Import) List(source *Source, show func(json.RawMessage) error) error {
	return im.each(source, func(batch []Item) error {
		for _, item := range batch {
			if item.Request == nil {
				continue
			}
			if err := show(item.Request); err != nil {
				return err
			}
		}
		return nil
	})
}

// each passes batches to handle, which may set Err on items, and then counts those left out.
func (im *Import) each(source *Source, handle func([]Item) error) error {
	im.Summary = Summary{Format: source.Format, SkippedAs: map[sarif.Skip]int{}, Errors: []Refusal{}}
	defer im.OnEnd()
	done := 0
	for batch, readErr := range batches(source.Items) {
		if err := handle(batch); err != nil {
			return err
		}
		for _, item := range batch {
			im.countLeftOut(item)
		}
		if readErr != nil {
			return readErr
		}
		done += len(batch)
		im.OnProgress(done)
	}
	return nil
}

func (im *Import) countLeftOut(item Item) {
	switch s := &im.Summary; {
	case item.Skip != "":
		s.Skipped++
		s.SkippedAs[item.Skip]++
	case item.Err != nil:
		refusal := Refusal{item.Where, item.Err.Error()}
		if s.Refused++; s.Refused <= listedErrors {
			s.Errors = append(s.Errors, refusal)
		}
		im.OnRefusal(refusal)
	}
}

// count adds a published claim, or returns why it was refused.
func (s *Summary) count(result client.Result) error {
	switch {
	case result.Error != nil:
		return errors.New(result.Error.Detail)
	case result.Status == client.Stored:
		s.Stored++
	case result.Status == client.Local:
		s.Local++
	case result.Status == client.Pending:
		s.Pending++
	default:
		return fmt.Errorf("the node answered %q", result.Status)
	}
	s.Published++
	return nil
}

// batches groups items. A read error comes with the items before it.
func batches(items iter.Seq2[Item, error]) iter.Seq2[[]Item, error] {
	return func(yield func([]Item, error) bool) {
		var batch []Item
		size := 0
		for item, err := range items {
			if err != nil {
				yield(batch, err)
				return
			}
			batch, size = append(batch, item), size+len(item.Request)
			if len(batch) == client.MaxBatch || size >= batchBytes {
				if !yield(batch, nil) {
					return
				}
				batch, size = nil, 0
			}
		}
		yield(batch, nil)
	}
}
