package sarif

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"
)

const withLists = `{"version":"2.1.0","runs":[{"tool":{"driver":{"name":"t","rules":[RULES{"id":"R","relationships":[RELATED{}],"properties":{"tags":[TAGS{}]},
"shortDescription":{"text":"TEXT"}}]}},"artifacts":[ARTIFACTS{"location":{"uri":"PATH"}}],"addresses":[ADDRESSES{}],"results":[{"ruleId":"R","locations":[LOCATIONS{}]},RESULTS{}]},
RUNS{"tool":{"driver":{"name":"t"}},"results":[]}]}`

func firstFault(replacements ...string) error {
	for _, list := range strings.Fields("RULES RELATED TAGS ARTIFACTS ADDRESSES LOCATIONS RESULTS RUNS") {
		replacements = append(replacements, list, "")
	}
	report, err := Parse([]byte(strings.NewReplacer(replacements...).Replace(withLists)))
	if err != nil {
		return err
	}
	results, _, err := report.Results(Options{Project: "p", Body: Message})
	if err != nil {
		return err
	}
	return results[0].Err
}

func TestAReportOfEmptyEntriesIsRefused(t *testing.T) {
	for _, list := range strings.Fields("RULES RELATED TAGS ARTIFACTS ADDRESSES LOCATIONS RESULTS RUNS") {
		if err := firstFault(list, strings.Repeat("{},", 2_000_000)); !errors.Is(err, errDense) {
			t.Errorf("%s gives %v", list, err)
		}
	}
}

func TestResultsThatRepeatALongTextAreRefused(t *testing.T) {
	many := strings.Repeat(`{"ruleId":"R","locations":[{"physicalLocation":{"artifactLocation":{"index":0}}}]},`, 100)
	for _, text := range []string{"TEXT", "PATH"} {
		if err := firstFault("RESULTS", many, text, strings.Repeat("a", 1<<20)); !errors.Is(err, errRepeating) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func TestALargeTerseReportIsRead(t *testing.T) {
	var artifacts, results strings.Builder
	for i := range 200_000 {
		fmt.Fprintf(&artifacts, `{"location":{"uri":"src/%d.c"}},`, i)
		fmt.Fprintf(&results, `{"ruleId":"R","locations":[{"physicalLocation":{"artifactLocation":{"uri":"%d.c"}}}]},`, i)
	}
	if err := cmp.Or(firstFault("ARTIFACTS", artifacts.String()), firstFault("RESULTS", results.String())); err != nil {
		t.Error(err)
	}
}

func TestResultsThatRepeatALongProjectAreRefused(t *testing.T) {
	repository := `"versionControlProvenance":[{"repositoryUri":"https://git.example/` + strings.Repeat("a", 1<<20) + `"}],`
	report, err := Parse([]byte(`{"version":"2.1.0","runs":[{` + repository + `"tool":{"driver":{"name":"t"}},"results":[` + strings.Repeat(`{"ruleId":"R"},`, 100) + `{}]}]}`))
	if err == nil {
		_, _, err = report.Results(Options{})
	}
	if !errors.Is(err, errRepeating) {
		t.Errorf("it gives %v", err)
	}
}
