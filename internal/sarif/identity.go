package sarif

import (
	"crypto/sha256"
	"encoding/hex"
	"path"
	"regexp"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// An identity is what makes a result one finding and not another.
type identity struct {
	subject string
	// details are left out of the subject because they change while the bug stays
	// the same. They are added only to part two results of one run.
	details [4]string
}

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
		position = "#" + hash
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
			if differ(group, detail) {
				for _, id := range group {
					id.subject = words(id.subject, brief(id.details[detail]))
				}
			}
		}
	}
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
