package sarif

import (
	"slices"
	"testing"
)

func TestAResultPublishesItsMessageOnlyIfAsked(t *testing.T) {
	report, err := Parse([]byte(`{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "T", "rules": [
		{"id": "A", "shortDescription": {"text": "A weak login."}}, {"id": "Q", "shortDescription": {"text": "Tried quince"}}]}}, "results": [
		{"ruleId": "A", "message": {"text": "Tried otter"}}, {"ruleId": "B", "message": {"text": "Tried otter"}},
		{"ruleId": "Q", "message": {"text": "Tried plum"}}, {"ruleId": "Q", "message": {"text": "Tried quince"}}]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	plain, _, _ := report.Results(project)
	for body, want := range map[Body][]string{
		Description: {"A weak login.", "B", "Q", "Q"}, // Q's description is a message
		Message:     {"Tried otter", "Tried otter", "Tried plum", "Tried quince"},
		RuleID:      {"A", "B", "Q", "Q"},
	} {
		got, _, err := report.Results(Options{Project: "p", Body: body})
		if err != nil || !slices.EqualFunc(got, want, func(r Result, text string) bool { return r.Body == text }) {
			t.Errorf("got %+v, %v; want %q", got, err, want)
		}
		if !slices.EqualFunc(got, plain, func(a, b Result) bool { return a.Subject == b.Subject && a.Run == b.Run }) {
			t.Errorf("%q have other subjects or runs", want)
		}
	}
}
