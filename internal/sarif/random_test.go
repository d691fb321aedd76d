package sarif

import (
	"strings"
	"testing"
)

func TestALongTokenInOneCaseIsMaskedThoughItHasFewDigits(t *testing.T) {
	const address = "https://a.example/services/"
	for _, token := range []string{"qzkvhwrtmx7bdlpgnsjc", "qzkvhwrtmxbdlpgnsj47", "QZKVHWRTMXBDLPGNSJCYQZ3VHWRTMXBD"} {
		if got := maskAddresses(address + token); strings.Contains(got, token) {
			t.Errorf("got %q", got)
		}
	}
	for _, plain := range []string{"internationalization", "Pkcs12KeyStoreLoaderFactory", "avoid-weak-sha1-signatures", "12345678901234567890"} {
		if got := maskAddresses(address + plain); got != address+plain {
			t.Errorf("%q became %q", plain, got)
		}
	}
}
