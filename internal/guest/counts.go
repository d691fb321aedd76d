package guest

import (
	"errors"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A Count is what an answer says of one claim or finding. A second peer confirms it if it has the same text, and no lower number.
type Count struct {
	ID string `json:"id"`
	// Subject and Verdict are nil where the answer leaves them out.
	Subject    *string `json:"subject,omitzero"`
	Verdict    *string `json:"verdict,omitzero"`
	Count      float64 `json:"count"`
	Open       float64 `json:"open_count,omitzero"`
	Joined     float64 `json:"joined_count,omitzero"`
	JoinedOpen float64 `json:"joined_open_count,omitzero"`
}

// CheckUncounted refuses the result of a publish that has a count, since no second peer confirms those.
func CheckUncounted(result []byte) error {
	counts, err := countsIn(result, "")
	if len(counts) > 0 {
		return errors.New("it gives a count with a publish")
	}
	return err
}

// countsIn returns the counts in a reply, however deep. It goes by the names of fields, so that no call can be left out.
// A count at the top with no id, as in /v1/claims/{id}/roots, is of the id in the request's path.
func countsIn(body []byte, pathID string) (counts []Count, err error) {
	var reply any
	if err := json.Unmarshal(body, &reply, jsontext.AllowInvalidUTF8(true)); err != nil { // a refusal may quote such bytes
		return nil, err
	}
	var visit func(value any, id string)
	visit = func(value any, id string) {
		switch v := value.(type) {
		case []any:
			for _, item := range v {
				visit(item, "")
			}
		case map[string]any:
			if c := countOf(v, id); c.ID != "" && max(c.Count, c.Open, c.Joined, c.JoinedOpen) > 0 {
				counts = append(counts, c)
			}
			for _, field := range v {
				visit(field, "")
			}
		}
	}
	visit(reply, pathID)
	return counts, nil
}

func countOf(object map[string]any, id string) Count {
	text := func(name string) *string {
		if s, given := object[name].(string); given {
			return &s
		}
		return nil
	}
	number := func(name string) float64 {
		n, _ := object[name].(float64)
		return n
	}
	if own := text("id"); own != nil {
		id = *own
	}
	return Count{id, text("subject"), text("verdict"), number("count"), number("open_count"), number("joined_count"), number("joined_open_count")}
}
