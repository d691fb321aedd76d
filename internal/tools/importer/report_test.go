package importer

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/severity"
)

func TestEvidenceIsReadOnceItsLogHasEnded(t *testing.T) {
	log := strings.NewReader("==7==ERROR: AddressSanitizer: SEGV on 0x0\n#0 0x51 in main /w/a.c:30\n" + strings.Repeat("more output\n", 20_000))
	source, err := Open("-", log, Options{Author: Mine, Project: "p", Evidence: func() ([]client.Evidence, error) {
		return []client.Evidence{{URI: map[bool]string{false: "early", true: "late"}[log.Len() == 0]}}, nil
	}})
	if err != nil || source.Total != 1 {
		t.Fatal(source, err)
	}
	for item := range source.Items {
		if evidence := item.observed.Evidence; evidence[len(evidence)-1].URI != "late" {
			t.Errorf("the evidence is %v", evidence)
		}
	}
}

func TestADryRunListsEveryRequest(t *testing.T) {
	const report = "ERROR: AddressSanitizer: SEGV on unknown address 0x0\n#0 0x51 in main /w/a.c:30\nSUMMARY: AddressSanitizer: SEGV\n"
	source, err := Open("-", strings.NewReader("==7=="+report+"==8=="+report), Options{Author: Mine, Project: "p", Run: "job"})
	if err != nil {
		t.Fatal(err)
	}
	var listed string
	im := Import{OnProgress: func(int) {}, OnEnd: func() {}}
	err = im.List(source, func(request RawRequest) error {
		listed += string(request)
		return nil
	})
	if err != nil || strings.Count(listed, `"report":"sha256:`) != 2 || strings.Count(listed, `"key":"job"`) != 2 || strings.Contains(listed, "default_at") {
		t.Errorf("it lists %s, %v", listed, err)
	}
}

func TestAnImportedClaimHasItsReportsSeverity(t *testing.T) {
	scan := func(rule, score string) string {
		return `{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "T"}}, "results": [{"ruleId": "` + rule + `", "message": {"text": "m"}, "properties": {"security-severity": ` + score + `}}]}]}`
	}
	segv := func(access string) string {
		return "==7==ERROR: AddressSanitizer: SEGV on unknown address 0x55af\n==7==The signal is caused by a " + access + " memory access.\n#0 0x51 in main /w/a.c:30\n"
	}
	for text, want := range map[string]severity.Level{
		scan("double-free", "2"): severity.Low, scan("unused", "2"): severity.Low, scan("unused", "9"): severity.Critical,
		segv("WRITE"): severity.Critical, segv("READ"): severity.High,
	} {
		source, err := Open("-", strings.NewReader(text), Options{Author: Mine, Project: "p"})
		if err != nil || source.Total != 1 {
			t.Fatal(source, err)
		}
		for item := range source.Items {
			if r := item.observed; severity.Of(r.Subject, r.Verdict, r.Body) != want {
				t.Errorf("%q with the body %q is not of level %d", r.Subject, r.Body, want)
			}
		}
	}
}
