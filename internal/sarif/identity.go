package sarif

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// An identity is what makes a result one finding and not another.
type identity struct {
	subject string
	// details are left out of the subject because they change while the bug stays
	// the same. They are added only to part two results of one run.
	details [4]string
	// fingerprinted is set if the subject follows the code when its lines move.
	fingerprinted bool
}

// positionDetail is the place of a result's position among its details.
const positionDetail = 0

// identify names a result by its project, tool, rule and place. With no location,
// the place is the result's target.
func identify(tool, rule string, res *result, spots []spot, target file, request string) (id identity, first spot) {
	first.file = target
	if len(spots) > 0 {
		if first = spots[0]; first.path == "" {
			first.file = target
		}
		spots = spots[1:]
	}
	var others []string
	for _, s := range spots {
		others = append(others, words(portable(s.path)+s.position, s.logical))
	}
	id.details = [...]string{first.position, "", first.logical, words(portable(target.path), words(others...))}

	position, logical := first.position, first.logical
	if cve, rest := cveOf(tool, rule); cve != "" {
		// Scanners agree on the file that brings a package in, and on nothing finer.
		tool, rule, id.details[1] = "", cve, rest
		if first.path != "" {
			position, logical = "", ""
		}
	} else if hash := fingerprint(tool, res); hash != "" {
		position, id.fingerprinted = "#"+hash, true
	}
	if first.path != "" && position != "" {
		logical = ""
	}
	id.subject = words(first.project, tool, rule, first.path+position, logical, request)
	return id, first
}

// portable keeps one machine's folders out of a subject.
func portable(file string) string {
	if absolute(file) {
		return path.Base(file)
	}
	return file
}

// separate parts the results of one run that share a subject, by the first
// details in which they differ. Those that differ in none stay one finding.
func separate(ids []*identity) {
	for detail := range len(identity{}.details) {
		firsts := make(map[string]*identity, len(ids))
		groups := map[*identity][]*identity{} // the later ones with a subject, by the first
		for _, id := range ids {
			if first := firsts[id.subject]; first != nil {
				groups[first] = append(groups[first], id)
			} else {
				firsts[id.subject] = id
			}
		}
		ids = nil
		for first, group := range groups {
			group = append(group, first)
			ids = append(ids, group...)
			if !differ(group, detail) {
				continue
			}
			if detail == positionDetail && first.fingerprinted {
				numberPositions(group)
			}
			for _, id := range group {
				id.subject = words(id.subject, brief(id.details[detail]))
			}
		}
	}
}

// numberPositions replaces each position by its order among the group's, such as 2/3, which stays the same when
// the lines move. The total is there so that no result takes over the count of one that has been fixed.
func numberPositions(group []*identity) {
	slices.SortFunc(group, func(a, b *identity) int {
		return comparePositions(a.details[positionDetail], b.details[positionDetail])
	})
	order := map[string]int{}
	for _, id := range group {
		if position := id.details[positionDetail]; order[position] == 0 {
			order[position] = len(order) + 1
		}
	}
	for _, id := range group {
		id.details[positionDetail] = fmt.Sprintf("%d/%d", order[id.details[positionDetail]], len(order))
	}
}

// comparePositions goes number by number, and takes a longer one to be greater.
func comparePositions(a, b string) int {
	numbers := func(position string) []string {
		return strings.FieldsFunc(position, func(r rune) bool { return strings.ContainsRune(":-+@", r) })
	}
	return cmp.Or(slices.CompareFunc(numbers(a), numbers(b), func(x, y string) int {
		return cmp.Or(cmp.Compare(len(x), len(y)), strings.Compare(x, y))
	}), strings.Compare(a, b))
}

func differ(group []*identity, detail int) bool {
	for _, id := range group {
		if id.details[detail] != group[0].details[detail] {
			return true
		}
	}
	return false
}

// brief stops a long list of locations from taking a subject past its limit.
func brief(detail string) string {
	if len(detail) > 128 {
		return "#" + shortHash(detail)
	}
	return detail
}

func shortHash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:8])
}

// toolAliases are the names that carry a language's dialect or a product's edition.
var toolAliases = []struct {
	pattern func() *regexp.Regexp
	name    string
}{
	{pattern.Lazy(`^gnu-(c(\+\+)?|objective-c(\+\+)?|fortran)([0-9][0-9a-z]*)?$`), "gcc"},
	{pattern.Lazy(`^semgrep-(oss|ce|pro)$`), "semgrep"},
}

// toolName is in lower case, and is one word.
func toolName(name string) string {
	name = strings.Join(strings.Fields(strings.ToLower(name)), "-")
	for _, alias := range toolAliases {
		if alias.pattern().MatchString(name) {
			return alias.name
		}
	}
	return name
}

var cveID = pattern.Lazy(`^(?i:CVE)-[0-9]{4}-[0-9]{4,}`)

// cveOf returns the CVE id that a rule is, if it is one. Grype adds the package's name, which is the rest.
func cveOf(tool, rule string) (cve, rest string) {
	cve = cveID().FindString(rule)
	if rest = rule[len(cve):]; rest != "" && tool != "grype" {
		return "", ""
	}
	return strings.ToUpper(cve), strings.TrimPrefix(rest, "-")
}

// stablePartials are the partial fingerprints that are known to follow the code.
// Others hold such things as a commit, an author or a line number.
var stablePartials = []string{"clang/issueHash/v1", "primaryLocationLineHash"}

// fingerprint returns a hash of the result's stable fingerprint, or "" if it has none.
// Of several versions it takes the earliest, which the most versions of a tool give.
func fingerprint(tool string, res *result) string {
	if tool == "grype" { // which hashes the path that it was told to scan
		return ""
	}
	var name, value string
	for _, f := range res.Fingerprints {
		if isHash(f.text) && (value == "" || f.name < name) {
			name, value = f.name, f.text
		}
	}
	for _, stable := range stablePartials {
		for _, f := range res.PartialFingerprints {
			if value == "" && f.name == stable && isHash(f.text) {
				value = f.text
			}
		}
	}
	if value == "" {
		return ""
	}
	return shortHash(value)
}

// isHash is false for a path, and for a notice such as Semgrep's "requires login".
func isHash(text string) bool { return text != "" && !strings.ContainsAny(text, ` /\`) }
