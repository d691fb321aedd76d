package publish

import (
	"fmt"
	"reflect"
	"strings"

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

var nextWord = pattern.Lazy(`([a-z])([A-Z])`)

// findSecret returns the kind of the first secret in a value, if any, and where it is, as a request would name that.
func findSecret(keyring *identity.Keyring, v reflect.Value) (field, secret string) {
	switch v.Kind() {
	case reflect.String:
		return "", keyring.SecretIn(v.String())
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
			return "", keyring.SecretIn(string(v.Bytes()))
		}
		for i := range v.Len() {
			if field, secret = findSecret(keyring, v.Index(i)); secret != "" {
				return fmt.Sprintf("[%d]%s", i, field), secret
			}
		}
	}
	return "", ""
}
