package importer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"unicode/utf8"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/sarif"
)

// maxReport bounds a SARIF report, which is held in memory because a run may
// describe its rules and files after its results.
const maxReport = 1 << 30

func openSARIF(text io.Reader, rebases []sarif.Rebase) (*Source, error) {
	data, err := io.ReadAll(io.LimitReader(text, maxReport+1))
	if err != nil {
		return nil, err
	}
	if len(data) > maxReport {
		return nil, fmt.Errorf("the report is larger than the limit of %d GiB; split its runs or results", maxReport>>30)
	}
	number := 0
	for line := range bytes.Lines(data) {
		if number++; !utf8.Valid(line) {
			return nil, fmt.Errorf("line %d: %w", number, errNotUTF8)
		}
	}
	report, err := sarif.Parse(data)
	if err != nil {
		return nil, err
	}
	items := func(yield func(Item, error) bool) {
		for result := range report.Results(rebases) {
			if !yield(observation(result), nil) {
				return
			}
		}
	}
	return &Source{Format: SARIF, Warnings: report.Warnings(), Total: report.Len(), Items: items}, nil
}

func observation(result sarif.Result) Item {
	item := Item{Where: result.Where, Skip: result.Skip, Err: result.Err}
	if item.Skip != "" || item.Err != nil {
		return item
	}
	request := client.Request{Kind: client.Observe, Subject: result.Subject, Body: result.Body}
	for _, place := range result.Places {
		request.Evidence = append(request.Evidence, client.Evidence(place))
	}
	item.Request, item.Err = json.Marshal(request)
	return item
}
