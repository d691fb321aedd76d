// Package terminal writes for people and scripts at a command line. Whatever
// passes through it stays text: it cannot move the cursor, change colours,
// reorder what is shown or pose as another line.
package terminal

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// hidden reports whether r acts on a terminal or cannot be seen. Joiners and variation
// selectors have honest uses, but any two such characters can spell a hidden sentence.
func hidden(r rune) bool {
	if r < utf8.RuneSelf {
		return r < ' ' || r == 0x7f
	}
	return unicode.In(r, unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// Line returns text as one line, with hidden characters written as escapes.
func Line(text string) string {
	var line strings.Builder
	for _, r := range text {
		if hidden(r) {
			line.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			line.WriteRune(r)
		}
	}
	return line.String()
}

// Printf writes a line. Only format may hold line breaks.
func Printf(w io.Writer, format string, args ...any) {
	safe := make([]any, len(args))
	for i, arg := range args {
		switch arg := arg.(type) {
		case string:
			safe[i] = Line(arg)
		case error:
			safe[i] = Line(arg.Error())
		default:
			safe[i] = arg
		}
	}
	_, _ = fmt.Fprintf(w, format+"\n", safe...) // a terminal that fails cannot be told so
}

// Quote writes text of any number of lines, each behind a bar.
func Quote(w io.Writer, indent, text string) {
	for line := range strings.Lines(text) {
		Printf(w, "%s| %s", indent, strings.ReplaceAll(strings.TrimRight(line, "\r\n"), "\t", "    "))
	}
}

// Cut shortens text to at most limit characters, and marks the cut.
func Cut(text string, limit int) string {
	if utf8.RuneCountInString(text) <= limit {
		return text
	}
	return string([]rune(text)[:limit-1]) + "…"
}

// Plural returns "1 claim" or "2 claims".
func Plural[N int | int64 | uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// JSON writes value as one line of JSON, with hidden characters escaped.
func JSON(w io.Writer, value any) error {
	var plain bytes.Buffer
	encoder := json.NewEncoder(&plain)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	escaped := make([]byte, 0, plain.Len())
	for _, r := range plain.String() {
		if r == '\n' || !hidden(r) {
			escaped = utf8.AppendRune(escaped, r)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	_, err := w.Write(escaped)
	return err
}

// Bytes returns a size such as "1.5 GiB".
func Bytes(n uint64) string {
	size, units := float64(n)/1024, "KMGTPE"
	for ; size >= 1024; units = units[1:] {
		size /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", size, units[0])
}
