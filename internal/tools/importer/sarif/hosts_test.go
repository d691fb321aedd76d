package sarif

import (
	"fmt"
	"strings"
	"testing"
)

func TestADrawnLabelOfAHostIsNotPublished(t *testing.T) {
	const token, other = "q7d2m9x4k1z8w5t3", "q7d2m9x4k1z8w5t4"
	for _, form := range []string{
		`"locations":[{"physicalLocation":{"artifactLocation":{"uri":"URL"}}}]`,
		`"locations":[{"logicalLocations":[{"name":"URL"}]}]`,
		`"webRequest":{"method":"GET","target":"URL"}`,
	} {
		at := func(label string, listed ...string) Result {
			text := `{"version":"2.1.0","runs":[{"tool":{"driver":{"name":"t"}},"results":[{"ruleId":"R","message":{"text":"See URL"},` + form + `}]}]}`
			return onlyResult(t, []byte(strings.ReplaceAll(text, "URL", "https://"+label+".hooks.example/in")), Options{Sites: listed})
		}
		got := at(token)
		if shown := fmt.Sprint(got.Subject, got.Body, got.Places); strings.Contains(shown, token) || got.Subject == at(other).Subject || !strings.Contains(got.FormerSubject, token) {
			t.Errorf("got %+v", got)
		}
		for host, got := range map[string]Result{token: at(token, token+".hooks.example"), "ec2-10-1-2-3.eu-west-1": at("ec2-10-1-2-3.eu-west-1")} {
			if !strings.Contains(got.Subject, host) || got.FormerSubject != "" {
				t.Errorf("a listed or plain host gives %+v", got)
			}
		}
	}
}
