package publish

import (
	"encoding/base64"
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"unicode"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/pattern"
)

// checkSecrets keeps a token or a key from being sent to every machine, for good.
// It goes by the type of a claim and not by a list, so that no field can be left out.
func checkSecrets(keyring *identity.Keyring, c *claim.Claim) error {
	field, secret := findSecret(keyring, reflect.ValueOf(c).Elem())
	if secret == "" {
		return nil
	}
	return invalid(strings.TrimPrefix(field, "."), "holds %s, which every node would then show; take it out", secret)
}

// SecretInFile returns the kind of the first token or key in a large file, or "". It reads only its ASCII, with or without
// the zero bytes of UTF-16, since to decode a binary file as text takes seconds.
func SecretInFile(keyring *identity.Keyring, file []byte) string {
	var text strings.Builder
	text.Grow(len(file))
	for _, c := range file {
		if c != 0 {
			text.WriteByte(min(c, unicode.MaxASCII))
		}
	}
	return secretIn(keyring, text.String(), 0)
}

var nextWord = pattern.Lazy(`([a-z])([A-Z])`)

// findSecret returns the kind of the first secret in a value, if any, and where it is, as a request would name that.
func findSecret(keyring *identity.Keyring, v reflect.Value) (field, secret string) {
	switch v.Kind() {
	case reflect.String:
		return "", secretIn(keyring, v.String(), mostDecodings)
	case reflect.Pointer:
		return findSecret(keyring, v.Elem())
	case reflect.Struct:
		for i := range v.NumField() {
			if field, secret = findSecret(keyring, v.Field(i)); secret != "" {
				return "." + strings.ToLower(nextWord().ReplaceAllString(v.Type().Field(i).Name, "${1}_$2")) + field, secret
			}
		}
	case reflect.Slice, reflect.Array:
		if v.Type().Elem().Kind() == reflect.Uint8 {
			return "", secretIn(keyring, string(v.Bytes()), 0)
		}
		for i := range v.Len() {
			if field, secret = findSecret(keyring, v.Index(i)); secret != "" {
				return fmt.Sprintf("[%d]%s", i, field), secret
			}
		}
	}
	return "", ""
}

// mostDecodings reaches an escaped address in an attached file.
const mostDecodings = 2

// secretIn reads text as it was sent, and as a reader would see it once decoded.
func secretIn(keyring *identity.Keyring, text string, decodings int) (secret string) {
	switch {
	case text == "":
		return ""
	case keyring.HoldsToken(text):
		return "the token of one of this node's agents or of its operator"
	case keyring.HoldsKey(text):
		return "a private key of this lab"
	case decodings == 0:
		return ""
	}
	if shown := asShown(text); shown != text {
		text, secret = shown, secretIn(keyring, shown, 0)
	}
	if _, files, attached := strings.Cut(text, beforeBytes); attached {
		for encoded := range strings.SplitSeq(files, beforeBytes) {
			if secret == "" {
				encoded = strings.TrimSuffix(encoded, strings.TrimLeft(encoded, base64Letters))
				file, _ := base64.RawStdEncoding.DecodeString(encoded) // a last letter too many leaves the rest decoded
				secret = secretIn(keyring, string(file), decodings-1)
			}
		}
	}
	return secret
}

const (
	// beforeBytes comes before the file in a data URI.
	beforeBytes   = ";base64,"
	base64Letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/\r\n"
)

var percentEscapes = pattern.Lazy(`(%[0-9A-Fa-f]{2})+`)

// asShown undoes a URI's escapes, and takes out what cannot be seen, such as the zero bytes of UTF-16.
func asShown(text string) string {
	if strings.Contains(text, "%") {
		text = percentEscapes().ReplaceAllStringFunc(text, func(escapes string) string {
			plain, _ := url.PathUnescape(escapes) // the pattern takes only sound ones
			return plain
		})
	}
	return claim.NormalSubject(strings.ReplaceAll(text, "\x00", ""))
}
