package mcp

import (
	"bytes"
	"encoding/json"
	"regexp"

	jsonv1 "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/internal/terminal"
)

var (
	jsonEscape = regexp.MustCompile(`\\.`)
	// hiddenEscapes has, by its letter, each escape of JSON but those of a line break, a tab and a visible character.
	hiddenEscapes = map[byte]string{'u': `\\u`, 'b': `\\u0008`, 'f': `\\u000c`, 'r': `\\u000d`}
	// spelling is how a text shows a character that was spelt out.
	spelling = regexp.MustCompile(`\\u[0-9a-f]{4}`)
)

// spellOut takes what terminal.JSON wrote, and makes the escape of each hidden character a part of its string.
// A host decodes structured content and encodes it again, which would hand the model the character itself.
func spellOut(escaped []byte) json.RawMessage {
	return jsonEscape.ReplaceAllFunc(escaped, func(escape []byte) []byte {
		if spelt, hidden := hiddenEscapes[escape[1]]; hidden {
			return []byte(spelt)
		}
		return escape
	})
}

// speltOut returns a text as structured content shows it.
func speltOut(text string) string {
	var escaped bytes.Buffer
	_ = terminal.JSON(&escaped, text) // any string can be encoded, and then decoded
	_ = jsonv1.Unmarshal(spellOut(escaped.Bytes()), &text)
	return text
}
