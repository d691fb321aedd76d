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

type provenance struct {
	InvocationIndex *int `json:"invocationIndex"`
}

// optional holds what only rates a result, so that none is refused for it.
type optional[T any] struct{ value T }

// UnmarshalJSONFrom takes as much as it can read.
func (o *optional[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	value, err := decoder.ReadValue()
	if err == nil {
		_ = json.Unmarshal(value, &o.value, lenient)
	}
	return err
}

// severityOf goes by a CVSS score if there is one, and else by the level. The result's own win over its rule's.
// An error is only Medium, since some linters call each of their remarks one.
func (r *run) severityOf(res *result, rule resolvedRule) severity.Level {
	score, scored := scoreOf(res.Properties.value.Score)
	if !scored && rule.descriptor != nil {
		score, scored = scoreOf(rule.descriptor.Properties["security-severity"])
	}
	switch level := r.levelOf(res, rule); {
	case score >= 9:
		return severity.Critical
	case score >= 7:
		return severity.High
	case score >= 4:
		return severity.Medium
	case scored:
		return severity.Low
	case level == "error":
		return severity.Medium
	case level == "note", level == "none":
		return severity.Note
	}
	return severity.Low
}

// levelOf follows SARIF §3.27.10. It returns nil for the default, which is a warning.
func (r *run) levelOf(res *result, rule resolvedRule) any {
	if res.Level != nil {
		return res.Level
	} else if res.Kind != "" && res.Kind != "fail" {
		return "none"
	}
	if level := r.overriddenLevel(res, rule); level != nil || rule.descriptor == nil {
		return level
	}
	defaults, _ := rule.descriptor.DefaultConfiguration.(map[string]any)
	return defaults["level"]
}

type overriddenRule struct {
	invocation int
	rule       resolvedRule
}

// overriddenLevel returns the level that a result's invocation gave its rule, or nil. A run's only invocation need not be named.
func (r *run) overriddenLevel(res *result, rule resolvedRule) any {
	invocation := 0
	if index := res.Provenance.value.InvocationIndex; index != nil {
		invocation = *index
	} else if len(r.Invocations) != 1 {
		return nil
	}
	if r.levels == nil {
		r.readOverrides()
	}
	if level := r.levels[overriddenRule{invocation, rule}]; level != nil || rule.descriptor == nil {
		return level
	}
	rule.id = rule.descriptor.ID // which the result's may be longer than
	return r.levels[overriddenRule{invocation, rule}]
}

func (r *run) readOverrides() {
	type override struct {
		Descriptor    ruleReference
		Configuration struct{ Level string }
	}
	r.levels = map[overriddenRule]any{}
	for i, invocation := range r.Invocations {
		var overrides []optional[override]
		_ = json.Unmarshal(invocation.Overrides, &overrides, within(len(invocation.Overrides))) // which leaves the rules as they are
		for _, o := range overrides {
			if rule, err := r.ruleOf(&result{Rule: o.value.Descriptor}); err == nil && o.value.Configuration.Level != "" {
				r.levels[overriddenRule{i, rule}] = o.value.Configuration.Level
			}
		}
	}
}

// scoreOf reads 9.8 or "9.8".
func scoreOf(value any) (score float64, ok bool) {
	if text, isText := value.(string); isText {
		score, err := strconv.ParseFloat(text, 64)
		return score, err == nil && score >= 0
	}
	score, ok = value.(float64)
	return score, ok && score >= 0
}
