package sarif

import (
	"testing"

	"tallowreach.example/echomem/internal/severity"
)

func TestSeverityGoesByTheNearestScoreOrLevel(t *testing.T) {
	const rules = `"tool": {"driver": {"name": "t", "rules": [{"id": "E", "defaultConfiguration": {"level": "error"}}, {"id": "S", "properties": {"security-severity": "9.8"}}]}}`
	const lowered = `{"ruleConfigurationOverrides": [7, {"descriptor": {"index": 0}, "configuration": {"level": "note"}}, {"descriptor": {"id": "X"}, "configuration": {"level": "error"}}]}`
	for _, c := range []struct {
		invocations, result string
		want                severity.Level
	}{
		{"", `"ruleId": "E"`, severity.Medium},
		{"", `"ruleId": "E", "kind": "informational"`, severity.Note},
		{"", `"ruleId": "E", "kind": "review", "level": "warning"`, severity.Low},
		{"", `"ruleId": "E", "properties": {"security-severity": "0.0"}`, severity.Low},
		{"", `"ruleId": "S", "properties": {"security-severity": 0}`, severity.Low},
		{"", `"ruleId": "S", "properties": {"security-severity": ""}`, severity.Critical},
		{lowered, `"ruleId": "E"`, severity.Note},
		{lowered, `"ruleId": "E/sub"`, severity.Note},
		{lowered, `"ruleId": "X"`, severity.Medium},
		{lowered, `"ruleId": "E", "level": "warning"`, severity.Low},
		{"{}, " + lowered, `"ruleId": "E", "provenance": {"invocationIndex": 1}`, severity.Note},
		{"{}, " + lowered, `"ruleId": "E", "provenance": {"invocationIndex": 0}`, severity.Medium},
		{lowered + ", {}", `"ruleId": "E", "provenance": []`, severity.Medium},
		{`{"ruleConfigurationOverrides": "none"}`, `"ruleId": "E"`, severity.Medium},
	} {
		report, err := Parse([]byte(`{"version": "2.1.0", "runs": [{` + rules + `, "invocations": [` + c.invocations + `], "results": [{"message": {"text": "m"}, ` + c.result + `}]}]}`))
		if err != nil {
			t.Fatal(err)
		}
		if results, _, err := report.Results(project); err != nil || results[0].Err != nil || results[0].Severity != c.want {
			t.Errorf("%+v: got %+v, %v", c, results, err)
		}
	}
}
