package sanitizer

import (
	"cmp"
	"slices"
	"strings"
)

// No name can make gcc's peek equal clang's png::peek, keep that apart from gif::peek, and outlast an edit.
// But reports can be compared, since they have lines: one file has one peek at line 18.

// A twin is a finding whose name differs from a fault's in scopes at most.
type twin struct {
	name string
	// scopes has, for each call, the first scope that was given for it. No later report changes whose finding it is.
	scopes  []string
	reports [][]call
}

// NameAmong returns the name that the fault takes, given the sightings of all names that
// it Resembles, oldest first. That is the name of the twin that is most like it, or else a new one.
func (s Sighting) NameAmong(held []Sighting) string {
	own, twins := s.among(held)
	rivals := slices.DeleteFunc(slices.Clone(twins), func(t *twin) bool { return t.differs(own.calls) })
	calls := withScopesByLines(own.calls, rivals)
	var best *twin
	var most []likeness
	for _, t := range rivals {
		likenesses := t.compare(calls)
		if order := slices.Compare(likenesses, most); !slices.Contains(likenesses, unlike) && (order > 0 || order == 0 && t.name == s.Name) {
			best, most = t, likenesses
		}
	}
	if best != nil {
		return best.name
	}
	for _, c := range calls {
		own.words[c.word] = c.named
	}
	// While the name is another function's, it gains the scopes by which the two differ.
	for name := ""; name != strings.Join(own.words, " "); {
		name = strings.Join(own.words, " ")
		for _, t := range twins {
			for i, c := range calls {
				if t.name == name && conflict(t.scopes[i], c.scope) {
					own.words[c.word] = c.inFull()
				}
			}
		}
	}
	return strings.Join(own.words, " ")
}

// SettledBy reports whether the fault stays with the sightings of one name, whatever later ones of that name say.
func (s Sighting) SettledBy(held []Sighting) bool {
	own, twins := s.among(held)
	return len(twins) == 1 && s.NameAmong(held) == twins[0].name &&
		slices.EqualFunc(own.calls, twins[0].scopes, func(c call, scope string) bool { return c.scope == "" || c.scope == scope })
}

func (s Sighting) among(held []Sighting) (own reading, twins []*twin) {
	cache, seen := frameCache{}, map[Sighting]bool{}
	own = s.read(cache)
	for _, other := range held {
		if seen[other] {
			continue
		}
		seen[other] = true
		calls := other.read(cache).calls
		if len(calls) != len(own.calls) {
			continue
		}
		at := slices.IndexFunc(twins, func(t *twin) bool { return t.name == other.Name })
		if at < 0 {
			at, twins = len(twins), append(twins, &twin{name: other.Name, scopes: make([]string, len(calls))})
		}
		t := twins[at]
		t.reports = append(t.reports, calls)
		for i, c := range calls {
			t.scopes[i] = cmp.Or(t.scopes[i], c.scope)
		}
	}
	return own, twins
}

func conflict(a, b string) bool { return a != "" && b != "" && a != b }

// differs reports whether the twin is known to be of other functions.
func (t *twin) differs(calls []call) bool {
	return !slices.EqualFunc(t.scopes, calls, func(scope string, c call) bool { return !conflict(scope, c.scope) })
}

// withScopesByLines gives a scope to each call that has none and may be of several functions: that of the
// reports which have all the same lines. A report's own word for it outweighs the finding that one is in.
// With no such report it is known by its line alone.
func withScopesByLines(calls []call, twins []*twin) []call {
	calls = slices.Clone(calls)
	for i := range calls {
		var known, said, placed []string
		// A class may be a namespace, and clang too may give no column. Either shows once a finding has both forms.
		mixed := slices.ContainsFunc(twins, func(t *twin) bool { return t.public(i) && t.lost(i) })
		for _, t := range twins {
			if mixed || !t.public(i) {
				known = with(known, t.scopes[i])
			}
			for _, report := range t.reports {
				switch {
				case !slices.EqualFunc(report, calls, atOneLine) || report[i].line == "":
				case report[i].lost:
					placed = with(placed, t.scopes[i])
				default:
					said = with(said, report[i].scope)
				}
			}
		}
		if len(said) == 0 {
			said = placed
		}
		if calls[i].scope == "" && len(known) > 1 {
			if calls[i].scope = byLine + strings.TrimPrefix(calls[i].line, ":"); len(said) == 1 {
				calls[i].scope = said[0]
			}
			calls[i].named = calls[i].inFull()
		}
	}
	return calls
}

func (t *twin) lost(i int) bool {
	return slices.ContainsFunc(t.reports, func(calls []call) bool { return calls[i].lost })
}

func (t *twin) public(i int) bool {
	return slices.ContainsFunc(t.reports, func(calls []call) bool { return calls[i].public })
}

func atOneLine(a, b call) bool { return a.line == b.line }

func with(scopes []string, scope string) []string {
	if scope == "" || slices.Contains(scopes, scope) {
		return scopes
	}
	return append(scopes, scope)
}

// A likeness says how well a twin shows that one of its calls is the fault's.
type likeness int

const (
	unlike likeness = iota
	namedAlike
	bothLost // a report lacks the scope as the fault does, at another line
	sameLine
	sameLineWithScope
	sameScope
)

func (t *twin) compare(calls []call) []likeness {
	likenesses := make([]likeness, len(calls))
	for i, c := range calls {
		best := unlike
		if t.reports[0][i].named == c.named {
			best = namedAlike
		}
		for _, report := range t.reports {
			switch other := report[i]; {
			case (c.lost && other.public || c.public && other.lost) && !slices.EqualFunc(report, calls, atOneLine): // one line may be chance
			case c.line != "" && c.line == other.line && !other.lost:
				best = max(best, sameLineWithScope)
			case c.line != "" && c.line == other.line:
				best = max(best, sameLine)
			case c.scope == "" && other.lost:
				best = max(best, bothLost)
			}
		}
		if conflict(c.scope, t.scopes[i]) {
			best = unlike
		} else if c.scope != "" && t.scopes[i] != "" {
			best = sameScope
		}
		likenesses[i] = best
	}
	return likenesses
}
