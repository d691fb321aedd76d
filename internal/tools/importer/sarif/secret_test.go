package sarif

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
)

func TestSecretsAreMasked(t *testing.T) {
	for message, want := range map[string]string{
		`Password 'plum' is assigned to DB_PASS.`:                   `Password '***' is assigned to DB_PASS.`,
		`Possible hardcoded password: 'it' s mine'`:                 `Possible hardcoded password: '***'`,
		`Don't commit the token "two words".`:                       `Don't commit the token "***".`,
		"The secret `plum` and ‘pear’ leak.":                        "The secret `***` and ‘***’ leak.",
		`Credential 'cut sho`:                                       `Credential '***`,
		`Found API_KEY=plum pie`:                                    `Found API_KEY=***`,
		"Secret found: plum pie\nRotate it.":                        "Secret found: ***\nRotate it.",
		`apiKey Zq81xK7391 in src/v2.c (CWE-798).`:                  `apiKey *** in src/v2.c (CWE-798).`,
		`The access key AKIAEXAMPLEEXAMPLEEX is live.`:              `The access key *** is live.`,
		`The password is swordfish.`:                                `The password is ***.`,
		`Password p@ss!word found`:                                  `Password *** found`,
		"Key -----BEGIN KEY-----\nabc\ndef\n-----END KEY----- here": `Key *** here`,
		`Connects to db://ann:plum@host/x`:                          `Connects to db://***@host/***`,
		`Connects to db://host/x?token=pear&n=1`:                    `Connects to ***`,

		`Sent Authorization: Basic YW5uOnBsdW0=`:            `Sent Authorization: ***`,
		`Bearer Zq81xK7391 is accepted.`:                    `Bearer *** is accepted.`,
		`Set-Cookie: sid=plum`:                              `Set-Cookie: ***`,
		`The JWT eyJhbGci.eyJzdWIi.Zq81xK is not verified.`: `The JWT *** is not verified.`,
		`JSESSIONID=plum is reused.`:                        `JSESSIONID=***`,
		`ENV DB_PASS=plum`:                                  `ENV DB_PASS=***`,
		`ENV SLACK_AUTH=plum`:                               `ENV SLACK_AUTH=***`,
		`High entropy in ghp_Zq81xKa7Lm2P`:                  `High entropy in ***`,
		`The second pass reads 'x9' before authorization.`:  "",

		`The ExchangeToken 'plum' is fixed.`:       `The ExchangeToken '***' is fixed.`,
		`The 'ApiKey mine' is 'plum'.`:             `The '***'.`,
		`Hard-coded npm registry token 'plum'.`:    `Hard-coded npm registry token '***'.`,
		`The resource key 'plum' is committed.`:    `The resource key '***' is committed.`,
		`Found a Map key 'Zq81xKfA93kdL02m'.`:      `Found a Map key '***'.`,
		`The cache key holds the password 'plum'.`: `The cache key holds the password '***'.`,

		`Pass the CancellationToken to 'Mill.Grind()'.`: "",
		`'LeaseToken held' is not used in 'Run(x9)'.`:   "",
		`The type 'ShelfKey' lacks 'GetHashCode'.`:      "",
		`The foreign key 'fk_2' has no index.`:          "",
		`A password is stored in the source.`:           "",
		`Hard-coded secret detected in v1.2.3.`:         "",
		`The keyword 'monkey' upsets a tokenizer.`:      "",
		`Variable 'x9y8z7' = 7 is never used.`:          "",
	} {
		if want == "" {
			want = message
		}
		result := strings.Replace(hit("R", "src/v2.c", line7), `"m"`, strconv.Quote(message), 1)
		if got := resolveOne(t, result).Body; got != want {
			t.Errorf("%q:\ngot  %q\nwant %q", message, got, want)
		}
	}
}

func TestAValueThatLooksLikeProseIsMaskedWhereTheReportShowsIt(t *testing.T) {
	for _, s := range []scan{
		of(`"ruleId": "HardcodedKeyFound", "message": {"text": "Remove {0} now.", "arguments": ["quince jam"]}`),
		of(strings.Replace(hit("generic-api-key", "a.py", line7+`, "snippet": {"text": "k = 'quince jam'"}`), `"m"`, `"Remove quince jam now."`, 1)),
		of(`"ruleId": "R", "message": {"text": "Remove 'quince'."}`).by("SecretSweep"),
		of(bare + `, "webRequest": {"target": "https://ann:quince@a.example/?api_key=quince"}`),
	} {
		if results, err := read(t, s.text(), s.options); err != nil || strings.Contains(fmt.Sprint(results), "quince") {
			t.Errorf("%s: got %+v, %v", s.text(), results, err)
		}
	}
	for _, rule := range []string{`"shortDescription": {"text": "Literal password"}`, `"properties": {"tags": ["external/cwe/cwe-798"]}`} {
		results, err := read(t, `"tool": {"driver": {"name": "T", "rules": [{"id": "R", `+rule+`}]}}, "results": [{"ruleId": "R", "message": {"text": "Found 'quince'."}}]`, project)
		if err != nil || results[0].Body != "Found '***'." {
			t.Errorf("%s: got %+v, %v", rule, results, err)
		}
	}
}
