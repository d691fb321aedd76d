package identity

import (
	"encoding/base64"
	"iter"
	"net/url"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/pattern"
)

// All that leaves a node for an agent is searched here: a claim's fields, a large file, and a call that a peer is to answer.

const (
	// mostDecodings is how many layers of base 64 are opened: an attached file, and what that quotes.
	mostDecodings = 2
	// SearchedAtOnce bounds the copies that the search of a file makes.
	SearchedAtOnce = 1 << 20
	// longestSpelling is ample for a secret under all its escapes and layers.
	longestSpelling = 16 << 10
)

// SecretIn returns the kind of the first token or key in some text, or "". It reads the text as it is, and as a reader would once it is decoded.
func (k *Keyring) SecretIn(text string) string { return k.secretIn(text, mostDecodings) }

// SecretInFile is SecretIn for a file of any size.
func (k *Keyring) SecretInFile(file []byte) (secret string) {
	for start := 0; start < len(file) && secret == ""; start += SearchedAtOnce {
		secret = k.SecretIn(string(file[start:min(start+SearchedAtOnce+longestSpelling, len(file))]))
	}
	return secret
}

func (k *Keyring) secretIn(bytes string, decodings int) string {
	for text := range textsIn(bytes) {
		secret := k.plainSecretIn(text)
		if shown := asShown(text); secret == "" && shown != text {
			text, secret = shown, k.plainSecretIn(shown)
		}
		if secret == "" && decodings > 0 {
			secret = k.encodedSecretIn(text, decodings-1)
		}
		if secret != "" {
			return secret
		}
	}
	return ""
}

func (k *Keyring) plainSecretIn(text string) string {
	switch {
	case k.HoldsToken(text):
		return "the token of one of this node's agents or of its operator"
	case k.HoldsKey(text):
		return "a private key of this lab"
	}
	return ""
}

// encodedSecretIn decodes whatever may be base 64. That can begin at any letter, as after a word or in the middle of a file.
func (k *Keyring) encodedSecretIn(text string, decodings int) string {
	const lettersTogether = 4
	for word := range strings.FieldsFuncSeq(text, isOutsideBase64) {
		for start := 0; start < lettersTogether && base64.RawStdEncoding.DecodedLen(len(word)) >= shortestGuarded; start++ {
			decoded, _ := base64.RawStdEncoding.DecodeString(word) // a last letter too many leaves the rest decoded
			if secret := k.secretIn(string(decoded), decodings); secret != "" {
				return secret
			}
			word = strings.TrimLeft(word, "\r\n")
			word = word[min(1, len(word)):]
		}
	}
	return ""
}

var inBase64 = func() (in [utf8.RuneSelf]bool) {
	for _, letter := range "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/\r\n" {
		in[letter] = true
	}
	return in
}()

func isOutsideBase64(r rune) bool { return r >= utf8.RuneSelf || !inBase64[r] }

// textsIn yields the stretches of valid UTF-8 that are long enough to hold a secret. A binary file has few.
func textsIn(bytes string) iter.Seq[string] {
	return func(yield func(string) bool) {
		start := 0
		for i, r := range bytes {
			if r != utf8.RuneError {
				continue
			}
			if i-start >= shortestGuarded && !yield(bytes[start:i]) {
				return
			}
			start = i + 1
		}
		if len(bytes)-start >= shortestGuarded {
			yield(bytes[start:])
		}
	}
}

var (
	jsonEscapes    = pattern.Lazy(`\\(?:u[0-9A-Fa-f]{4}|[\\/nr])`)
	percentEscapes = pattern.Lazy(`%[0-9A-Fa-f]{2}(?:%[0-9A-Fa-f]{2})*`)
)

// asShown undoes the escapes of JSON and of a URI, and takes out what cannot be seen, such as the zero bytes of UTF-16.
// Half of a surrogate pair does not decode, and is left out.
func asShown(text string) string {
	text = strings.ReplaceAll(text, "\x00", "")
	if strings.Contains(text, `\`) {
		text = jsonEscapes().ReplaceAllStringFunc(text, func(escape string) (plain string) {
			_ = json.Unmarshal([]byte(`"`+escape+`"`), &plain)
			return plain
		})
	}
	if strings.Contains(text, "%") {
		text = percentEscapes().ReplaceAllStringFunc(text, func(escapes string) string {
			plain, _ := url.PathUnescape(escapes)
			return plain
		})
	}
	return claim.NormalSubject(strings.ReplaceAll(text, "\x00", ""))
}
