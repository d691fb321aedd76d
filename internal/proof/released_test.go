package proof

import (
	"embed"
	"testing"
)

// recorded has what testdata/record.sh recorded of each release.
//
//go:embed testdata/level-*
var recorded embed.FS

func TestAReleasesProofVerifies(t *testing.T) {
	for _, name := range []string{"level-3", "level-4", "level-5"} {
		t.Run(name, func(t *testing.T) {
			read := func(extension string) []byte {
				content, err := recorded.ReadFile("testdata/" + name + extension)
				if err != nil {
					t.Fatal(err)
				}
				return content
			}
			authority, err := ParseAuthority(string(read(".authority")))
			if err != nil {
				t.Fatal(err)
			}
			report, err := Verify(t.Context(), read(".jsonl"), authority)
			if err != nil || report.Subject != "stands" || report.Count != 2 || report.OpenCount != 2 || len(report.Witnesses) != 2 {
				t.Errorf("it gives %+v, %v", report, err)
			}
		})
	}
}
