package identity

import (
	"encoding/base64"
	"hash/maphash"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim/sig"
)

const (
	// tokenLength is the length of the tokens that an Authority makes, in letters and digits of base 32.
	tokenLength = 26
	// A token that somebody chose is guarded unless it is short enough to be a word.
	shortestGuarded = 16
	// seedLength is the length of a private key in a key file, in base 64 with its one "=".
	seedLength = 44
)

// guarded is a set of tokens to look for. They are in lower case, since a token in another case gives away as much.
type guarded struct {
	// made has a keyed hash of each that has the usual form, so that a search's timing tells nothing of them.
	made   map[uint64]bool
	chosen []string
}

var tokenHashKey = maphash.MakeSeed()

func (g *guarded) add(token string) {
	token = strings.ToLower(token)
	if len(token) == tokenLength && lastOutsideBase32(token) < 0 {
		g.made[maphash.String(tokenHashKey, token)] = true
	} else if len(token) >= shortestGuarded {
		g.chosen = append(g.chosen, token)
	}
}

func (g *guarded) anyIn(text string) bool {
	if len(text) < shortestGuarded {
		return false
	}
	text = strings.ToLower(text)
	if slices.ContainsFunc(g.chosen, func(token string) bool { return strings.Contains(text, token) }) {
		return true
	}
	for len(text) >= tokenLength {
		// Looking from the end, most text is passed over a token's length at a time.
		last := lastOutsideBase32(text[:tokenLength])
		if last < 0 && g.made[maphash.String(tokenHashKey, text[:tokenLength])] {
			return true
		}
		text = text[max(last, 0)+1:]
	}
	return false
}

func lastOutsideBase32(lower string) int {
	last := len(lower) - 1
	for last >= 0 && (lower[last]-'a' <= 'z'-'a' || lower[last]-'2' <= '7'-'2') {
		last--
	}
	return last
}

// Guard makes HoldsToken know the operator's token too.
func (k *Keyring) Guard(operatorToken string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.operatorToken = operatorToken
	k.guardTokens()
}

// guardTokens is called with mu held.
func (k *Keyring) guardTokens() {
	g := &guarded{made: map[uint64]bool{}}
	g.add(k.operatorToken)
	for _, file := range k.files {
		g.add(file.key.Token)
	}
	k.guarded.Store(g)
}

// HoldsToken reports whether text contains the token of an agent on this node, or its operator's, in any letter case.
func (k *Keyring) HoldsToken(text string) bool { return k.guarded.Load().anyIn(text) }

// hashLabels come before the hashes in go.sum and in npm's lock files, which look like keys and come in thousands.
var hashLabels = []string{"h1:", "sha256-"}

// HoldsKey reports whether text contains a private key of the lab, as a key file spells it: the authority's, or that of any
// node or agent. This node has few of those, but can tell each by its public half, which takes some 15 µs to work out.
func (k *Keyring) HoldsKey(text string) bool {
	var candidates map[sig.PublicKey]bool
	for part := range strings.SplitAfterSeq(text, "=") {
		if len(part) < seedLength || !strings.HasSuffix(part, "=") {
			continue
		}
		before, word := part[:len(part)-seedLength], part[len(part)-seedLength:]
		if slices.ContainsFunc(hashLabels, func(label string) bool { return strings.HasSuffix(before, label) }) {
			continue
		}
		if seed, err := base64.StdEncoding.Strict().DecodeString(word); err == nil && len(seed) == 32 {
			if candidates == nil {
				candidates = map[sig.PublicKey]bool{}
			}
			candidates[sig.NewPrivateKey([32]byte(seed)).Public()] = true
		}
	}
	return candidates != nil && (candidates[k.registry.authority.Public()] ||
		slices.ContainsFunc(k.registry.Heard().records, func(r *record) bool { return candidates[r.Key] }))
}
