package proof

import (
	_ "embed"
	"testing"
)

var (
	//go:embed testdata/level-3.jsonl
	releasedProof []byte
	//go:embed testdata/level-3.authority
	releasedAuthority string
)

func TestAReleasesProofVerifies(t *testing.T) {
	authority, err := ParseAuthority(releasedAuthority)
	if err != nil {
		t.Fatal(err)
	}
	report, err := Verify(t.Context(), releasedProof, authority)
	if err != nil || report.Subject != "stands" || report.Count != 2 || report.OpenCount != 2 || len(report.Witnesses) != 2 {
		t.Errorf("it gives %+v, %v", report, err)
	}
}
