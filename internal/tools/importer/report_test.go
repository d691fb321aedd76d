package importer

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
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
