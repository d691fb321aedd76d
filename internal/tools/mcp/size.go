package mcp

import (
	"bytes"
	"unicode/utf8"

	"tallowreach.example/echomem/internal/terminal"
)

const (
	// tokenBudget leaves a tenth of 10,000 tokens for the error of estimateTokens.
	tokenBudget = 9000
	// longestRefusal is in characters, each of which is at most four tokens.
	longestRefusal = 2000
	// shortestText is as far as a text is cut.
	shortestText = 8
)

// estimateTokens errs high, since the host's tokenizer is not known. It takes a token to be two
// ASCII characters of one class, or one other byte. So it allows for hex, base64 and rare scripts.
func estimateTokens(text []byte) (tokens int) {
	for i := 0; i < len(text); i++ {
		tokens++
		if i+1 < len(text) && max(text[i], text[i+1]) < utf8.RuneSelf && classOf(text[i]) == classOf(text[i+1]) {
			i++
		}
	}
	return tokens
}

func classOf(c byte) byte {
	switch {
	case 'a' <= c && c <= 'z', c == ' ':
		return 'a'
	case 'A' <= c && c <= 'Z':
		return 'A'
	case '0' <= c && c <= '9':
		return '0'
	}
	return '.'
}

// fits measures the headline and the structured content, which is the longer form of the details.
func fits(a answer) bool {
	var details bytes.Buffer
	_ = terminal.JSON(&details, a) // addTool reports an answer that cannot be encoded
	return estimateTokens(append(spellOut(details.Bytes()), a.headline()...)) <= tokenBudget
}

// fit halves an extent until the answer that is built to it fits.
func fit[A answer](x extent, build func(extent) A) A {
	for {
		a, half := build(x), x.halved()
		if half == x || fits(a) {
			return a
		}
		x = half
	}
}

// halved keeps the number of pieces of evidence, since nothing would show that some were left out.
func (x extent) halved() extent {
	return extent{claims: max(x.claims/2, 1), rivals: max(x.rivals/2, 1), evidence: x.evidence,
		text: max(x.text/2, shortestText), name: max(x.name/2, shortestText)}
}
