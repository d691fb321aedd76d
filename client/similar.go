package client

import "context"

// Example is a crash or a text, to which Similar compares the lab's findings.
type Example struct {
	Subject string `json:"subject,omitempty" doc:"For a crash, its subject as an import would name it, or only its project. A project of * is any."`
	Body    string `json:"body,omitempty" doc:"Words, a sanitizer's report, or a crash's body as an import would write it. Up to 64 KiB."`
}

// AnyProject stands for the project in the subject of a crash that is to be compared with those of all.
const AnyProject = "*"

// From a score of Sure, two crashes are most likely one bug. From WorthSuggesting, a match is shown unasked.
const Sure, WorthSuggesting = 0.7, 0.4

// Match is a finding that is like the question.
type Match struct {
	Finding
	Score float64 `json:"score" doc:"Up to 1. From 0.7, the two crashes are most likely one bug. A match by words stays below that."`
	Why   string  `json:"why" doc:"The functions or words that they share."`
}

// Matches is the findings that are most like a question.
type Matches struct {
	Matches []Match `json:"matches" doc:"Best first, and one for each subject."`
	View
}

// Similar returns the findings that are most like a crash or a text. It publishes nothing. A limit of zero is the node's default.
func (c *Client) Similar(ctx context.Context, q Example, limit int) (Matches, error) {
	return post[Matches](ctx, c, "/v1/similar", c.reading(params{}.number("limit", limit)), q)
}

// SimilarTo is Similar for a finding or a claim. It leaves out that one's own subject, and the findings that are joined with it.
func (c *Client) SimilarTo(ctx context.Context, id string, limit int) (Matches, error) {
	return read[Matches](ctx, c, "/v1/similar", params{}.text("id", id).number("limit", limit))
}
