package sarif

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// maxMessage stops a small template with many placeholders from growing without
// bound. It is well past what a claim's body may hold.
const maxMessage = 1 << 20

// escapes matches what a message string does not mean literally (SARIF §3.11.5).
var escapes = pattern.Lazy(`\{\{|\}\}|\{[0-9]+\}`)

// resolve returns the message's plain text. Line breaks become "\n", since SARIF
// allows any convention. An empty message takes the rule's description.
func (m message) resolve(rule resolvedRule) (string, error) {
	if strings.TrimSpace(m.Text) == "" && m.ID == "" {
		if m.Text = m.Markdown; m.Text == "" {
			return rule.description(), nil
		}
	}
	template, err := m.template(rule)
	if err != nil {
		return "", err
	}
	text, err := m.fill(template)
	return strings.ReplaceAll(text, "\r\n", "\n"), err
}

// template follows the lookup of SARIF §3.11.7.
func (m message) template(rule resolvedRule) (string, error) {
	if m.Text != "" {
		return m.Text, nil
	}
	if rule.descriptor != nil {
		if found, ok := rule.descriptor.MessageStrings[m.ID]; ok {
			return found.Text, nil
		}
	}
	if found, ok := rule.component.GlobalMessageStrings[m.ID]; ok {
		return found.Text, nil
	}
	return "", fmt.Errorf("message id %q is in neither the messageStrings of rule %q nor the tool's globalMessageStrings", m.ID, rule.id)
}

// fill replaces escapes in one pass, so an argument is never read as a template.
// Tools quote code such as a{2} unescaped in plain text that has no arguments;
// only there is a placeholder without a value left alone.
func (m message) fill(template string) (string, error) {
	if !strings.ContainsAny(template, "{}") {
		return template, nil
	}
	plain := m.Text != "" && len(m.Arguments) == 0
	var text strings.Builder
	done := 0
	for _, span := range escapes().FindAllStringIndex(template, -1) {
		escape := template[span[0]:span[1]]
		text.WriteString(template[done:span[0]])
		done = span[1]
		n, err := strconv.Atoi(escape[1 : len(escape)-1])
		switch {
		case escape == "{{" || escape == "}}":
			text.WriteByte(escape[0])
		case plain:
			text.WriteString(escape)
		case err != nil || n >= len(m.Arguments):
			return "", fmt.Errorf("the message uses %s but has %d arguments", escape, len(m.Arguments))
		case text.Len() > maxMessage:
			return "", errors.New("the message grows past 1 MiB when its arguments are filled in")
		default:
			text.WriteString(string(m.Arguments[n]))
		}
	}
	text.WriteString(template[done:])
	return text.String(), nil
}
