package importer

import (
	"fmt"
	"strings"
	"testing"
)

// BenchmarkSARIF reads a report of 10,000 results, in which few or all are about secrets.
func BenchmarkSARIF(b *testing.B) {
	for _, secretEvery := range []int{20, 1} {
		results := make([]string, 10_000)
		for i := range results {
			rule := "unchecked-call"
			if i%secretEvery == 0 {
				rule = "literal-password"
			}
			results[i] = fmt.Sprintf(`{"ruleId": %q, "message": {"text": "The value 'v%d' reaches a call without a check in function f%[2]d."},
				"locations": [{"physicalLocation": {"artifactLocation": {"uri": "src/file%d.c"},
				"region": {"startLine": %[2]d, "snippet": {"text": "call(v%[2]d, 12);"}}}}]}`, rule, i+1, i%300)
		}
		report := `{"version": "2.1.0", "runs": [{"tool": {"driver": {"name": "T"}}, "results": [` + strings.Join(results, ",") + `]}]}`
		b.Run(fmt.Sprintf("secret-every-%d", secretEvery), func(b *testing.B) {
			b.SetBytes(int64(len(report)))
			for b.Loop() {
				source, err := Open("-", strings.NewReader(report), Options{Project: "p"})
				if err != nil {
					b.Fatal(err)
				}
				for item := range source.Items {
					if item.Err != nil {
						b.Fatal(item.Err)
					}
				}
			}
		})
	}
}
