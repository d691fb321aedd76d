package sarif

import (
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/internal/severity"
)

// rated is what a result's properties say of its severity.
type rated struct {
	Score any `json:"security-severity"`
}

// UnmarshalJSONFrom refuses no result for what its properties hold.
func (r *rated) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	type members rated
	value, err := decoder.ReadValue()
	if err == nil {
		_ = json.Unmarshal(value, (*members)(r), lenient) // which leaves it unrated
	}
	return err
}

// severity goes by a CVSS score if there is one, and else by the level. The result's own win over its rule's.
// An error is only Medium, since some linters call each of their remarks one.
func (res *result) severity(rule resolvedRule) severity.Level {
	score, level := scoreOf(res.Properties.Score), res.Level
	if described := rule.descriptor; described != nil {
		if score == 0 {
			score = scoreOf(described.Properties["security-severity"])
		}
		if defaults, ok := described.DefaultConfiguration.(map[string]any); ok && level == nil {
			level = defaults["level"]
		}
	}
	switch {
	case score >= 9:
		return severity.Critical
	case score >= 7:
		return severity.High
	case score >= 4:
		return severity.Medium
	case score > 0:
		return severity.Low
	case level == "error":
		return severity.Medium
	case level == "note", level == "none":
		return severity.Note
	}
	return severity.Low
}

// scoreOf reads 9.8 or "9.8". It returns 0 for anything else.
func scoreOf(value any) (score float64) {
	switch value := value.(type) {
	case float64:
		score = value
	case string:
		score, _ = strconv.ParseFloat(value, 64)
	}
	return score
}
