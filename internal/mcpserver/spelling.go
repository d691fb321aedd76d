package mcpserver

import (
	"bytes"
	"encoding/json"
	"regexp"

	"tallowreach.example/echomem/internal/terminal"
)

var (
	jsonEscape = regexp.MustCompile(`\\.`)
	// spelling is how a text shows a character that was spelt out.
	spelling = regexp.MustCompile(`\\u[0-9a-f]{4}`)
)

// spellOut takes what terminal.JSON wrote, and makes the escape of each hidden character a part of its string.
// A host decodes structured content and encodes it again, which would hand the model the character itself.
func spellOut(escaped []byte) json.RawMessage {
	return jsonEscape.ReplaceAllFunc(escaped, func(escape []byte) []byte {
		if escape[1] == 'u' {
			return []byte(`\\u`)
		}
		return escape
	})
}

// speltOut returns a text as structured content shows it.
func speltOut(text string) string {
	var escaped bytes.Buffer
	_ = terminal.JSON(&escaped, text) // any string can be encoded, and then decoded
	_ = json.Unmarshal(spellOut(escaped.Bytes()), &text)
	return text
}
