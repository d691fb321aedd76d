package sarif

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
)

func resultWith(t *testing.T, rule, message, logical string, options Options) Result {
	t.Helper()
	return onlyResult(t, fmt.Appendf(nil, `{"version":"2.1.0","runs":[{"tool":{"driver":{"name":"t"}},"results":[
		{"ruleId":%q,"message":{"text":%q},"locations":[{"logicalLocations":[{"name":%q}]}]}]}]}`, rule, message, logical), options)
}

func onlyResult(t *testing.T, text []byte, options Options) Result {
	t.Helper()
	report, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	options.Project, options.Body = "p", cmp.Or(options.Body, Message)
	results, _, err := report.Results(options)
	if err != nil || results[0].Err != nil {
		t.Fatal(err, results)
	}
	return results[0]
}

func TestASecretThatNothingNamesIsMasked(t *testing.T) {
	for message, want := range map[string]string{
		"in: curl -k -u ann:plum https://db.example": "in: curl -k -u ann:*** https://db.example",
		"curl -su 'ann:ripe plum' x":                 "curl -su 'ann:***' x",
		"curl --user=ann:plum":                       "curl --user=ann:***",
		"root: mysql -uroot -pplum shop":             "root: mysql -uroot -p*** shop",
		`sshpass -p "ripe plum" ssh db`:              "sshpass -p *** ssh db",
		"redis-cli -h db -a plum":                    "redis-cli -h db -a ***",
		"to https://q7d2m9x4k1z8w5t3.hooks.example":  "to https://***.hooks.example",
		"mysql -h db \\\n  -pplum":                   "mysql -h db \\\n  -p***",
		"it sends Xk9fT2qLm7Zr":                      "it sends ***",

		"mkdir -p out; gcc -pedantic; sort -u names":                "",
		"parseUTF8String at 0x7f3a9c1e22b0 calls _ZN3Foo3barEv2Int": "",
	} {
		if got := resultWith(t, "R", message, "f", Options{}).Body; got != want && (want != "" || got != message) {
			t.Errorf("%q becomes %q", message, got)
		}
	}
}

func TestALogicalNameBringsNoSecretIntoASubject(t *testing.T) {
	for _, rule := range []string{"hardcoded-password", "R"} {
		for _, options := range []Options{{}, {Body: RuleID}} {
			for _, name := range []string{"ENV DB_PASSWORD=plum", "password: plum", `login(password, "plum")`, "ENV DB_PASSWORD plum", "DB_PASSWORD:plum", "RUN mysql -pplum", "setKey(plum7Lm2Vx)"} {
				if got := resultWith(t, rule, "m", name, options).Subject; strings.Contains(got, "plum") {
					t.Errorf("the subject is %q", got)
				}
			}
			for _, name := range []string{"com.shop.Db.setPassword(java.lang.String, int)", "Key::operator=(Key const&)", `aws_kms_key.main["prod"]`,
				"Token::operator==", "Token::operator!=", "Lexer<'a>::next_token", "Acme.Keys`1.Get(System.Int32)"} {
				if got := resultWith(t, rule, "m", name, options).Subject; got != "p t "+rule+" "+name {
					t.Errorf("the subject is %q", got)
				}
			}
		}
	}
}

func TestAPlainNameWithASecretsWordKeepsItsSubject(t *testing.T) {
	for _, rule := range []string{"secret-rotation", "R"} {
		for _, name := range []string{
			"arn:aws:secretsmanager:eu-west-1:111122223333:secret:billing", "io.jsonwebtoken:jjwt-impl", "org.apache.turnkey:core", "jsonwebtoken:8.5.1",
			"-[Cache setObject:forKey:cost:]", "Cache.set(_:forKey:cost:)", "def get(key: str)", "def get(key, default=None)",
			"fn open(key: &[u8], password: &str)", "login(token: Optional[str] = None)",
		} {
			if got := resultWith(t, rule, "m", name, Options{}).Subject; got != "p t "+rule+" "+name {
				t.Errorf("the subject is %q", got)
			}
		}
	}
}

func TestAValueThatMayBeNoSecretIsHiddenAndStillPartsBugs(t *testing.T) {
	for form, parts := range map[string]bool{
		"Secret:%s": true, `get(key="%s")`: true, "row[key=%s]": true, `f(key: str, token: "%s")`: true,
		"passport/secret:%s": true, "bypass_cache(key=%s)": true, "ENV DB_PASS %s": false, "f(dbpass=x, key=%s)": false,
		"ENV DB_PASSWORD=%s": false, "RUN mysql -p%s": false, `f(key: str,password="%s")`: false, "f(password: %s2)": false,
	} {
		a := resultWith(t, "R", "m", fmt.Sprintf(form, "plum"), Options{}).Subject
		b := resultWith(t, "R", "m", fmt.Sprintf(form, "pear"), Options{}).Subject
		if strings.Contains(a, "plum") || (a != b) != parts {
			t.Errorf("the subjects are %q and %q", a, b)
		}
	}
}

func TestAMaskedNameKeepsTheSubjectThatALabMayHoldItUnder(t *testing.T) {
	const name = "sort(items, key=len)"
	if got := resultWith(t, "R", "m", name, Options{}); got.FormerSubject != "p t R "+name || got.Subject == got.FormerSubject {
		t.Errorf("the subject is %q, and was %q", got.Subject, got.FormerSubject)
	}
}
