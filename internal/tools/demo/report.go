package demo

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/importer"
	"tallowreach.example/echomem/internal/tools/importer/sarif"
)

const (
	importers = 40
	report    = `{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "tablecheck"}}, "results": [{
		"ruleId": "unchecked-index", "message": {"text": "The index is not checked against the table's size."},
		"locations": [{"physicalLocation": {"artifactLocation": {"uri": "src/utils/huffman.c"}, "region": {"startLine": 171}}}]}]}]}`
)

func (s *story) importReport(ctx context.Context) error {
	s.say("\n4. A report that everyone imports")
	options := importer.Options{Author: importer.Mine, Project: "libwebp", Body: sarif.Message}
	for range importers {
		source, err := importer.Open("scan.sarif", strings.NewReader(report), options)
		if err != nil {
			return err
		}
		var refused error
		im := importer.Import{
			OnWait: func(string) {}, OnProgress: func(int) {}, OnEnd: func() {},
			OnRefusal: func(r importer.Refusal) { refused = errors.New(r.Cause) },
		}
		if err := errors.Join(im.Publish(ctx, s.nextAgent(), source), refused); err != nil {
			return err
		}
		options.Author = importer.Copy
		s.claims++
	}
	s.say("   One agent runs a scanner, and %d others import its report as a copy. That is one act of observing.", importers-1)
	digest, err := s.awaitAgreement(ctx)
	if err != nil {
		return err
	}
	s.say("\n     node   messages  the finding's count  digest")
	for _, node := range s.lab.Nodes {
		page, err := node.Client(0).FirstFindings(ctx, client.FindingQuery{Verdict: "reported", Limit: importers})
		if err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
		for _, f := range page.Findings {
			s.say("     %s  %8d  %19d  %.8s", node.Name, f.Claims, f.Count, digest)
		}
		if found := page.Findings; len(found) != 1 || found[0].Claims != importers || found[0].Count != 1 {
			return fmt.Errorf("%s should have one finding for the report, with %d messages and a count of 1", node.Name, importers)
		}
	}
	return nil
}
