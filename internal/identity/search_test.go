package identity_test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func inBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func between(text, mark string) string { return strings.Join(strings.Split(text, ""), mark) }

func escapeAll(format string) func(string) string {
	return func(text string) (escaped string) {
		for _, c := range []byte(text) {
			escaped += fmt.Sprintf(format, c)
		}
		return escaped
	}
}

var spellings = map[string]func(string) string{
	"plain":     func(text string) string { return text },
	"a setting": func(text string) string { return `SEED = "` + text + `"` },
	"a query":   func(text string) string { return "100%?k=" + url.QueryEscape(text) },
	"percents":  escapeAll("%%%02x"),
	"JSON":      escapeAll(`\u%04x`),
	"UTF-16":    func(text string) string { return "\xff\xfe" + between(text, "\x00") },
	"invisible": func(text string) string { return between(text, "\u200b") },
}

var wrappings = map[string]func(string) string{
	"nothing":    func(text string) string { return text },
	"a data URI": func(text string) string { return "data:;base64," + inBase64("\xff"+text) },
	"base 64":    func(text string) string { return "Basic" + inBase64("ann:"+text) },
	"two layers": func(text string) string { return inBase64("x " + inBase64(text)) },
	"lines": func(text string) string {
		encoded := inBase64(strings.Repeat("-", 40) + text)
		return encoded[:64] + "\r\n" + encoded[64:]
	},
}

func TestASecretIsFoundHoweverItIsSpeltAndWhereverItLies(t *testing.T) {
	lab, random := identitytest.NewLab(t), rand.New(rand.NewPCG(1, 1))
	token := lab.AddAgent("ada", "here").Token
	keyring := lab.Keyring(lab.Registry(), "here")
	var authority struct{ Seed string }
	if err := json.Unmarshal(lab.Authority.File(), &authority); err != nil {
		t.Fatal(err)
	}
	var hashes strings.Builder
	for i := range 20 {
		fmt.Fprintf(&hashes, "m%d h1:%042dA=\ndigest=%042dE=\n", i, i, i)
	}
	for _, secret := range []string{token, authority.Seed} {
		for spelling, spell := range spellings {
			for wrapping, wrap := range wrappings {
				planted := wrap(spell(secret))
				acrossPieces := strings.Repeat("\xff", identity.SearchedAtOnce-random.IntN(len(planted)))
				for _, before := range []string{hashes.String(), acrossPieces} {
					if keyring.SecretInFile([]byte(before+planted+"\n")) == "" {
						t.Errorf("it misses %.30q, which is %s in %s, after %d bytes", planted, spelling, wrapping, len(before))
					}
				}
			}
		}
	}
	if secret := keyring.SecretIn(hashes.String()); secret != "" {
		t.Errorf("hashes alone hold %s", secret)
	}
}
