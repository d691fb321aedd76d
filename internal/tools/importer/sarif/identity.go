package sarif

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"path"
	"regexp"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// An identity is what makes a result one finding and not another.
type identity struct {
	subject string
	// collisionKey is equal for the results of a tool that the subject does not tell apart for good. It is
	// the subject, less any number that the tool gave to a repeat of one fingerprint.
	collisionKey string
	// details are left out of the subject because they change while the bug stays
	// the same. They are added only to part results that collide, the most stable first.
	details [details]string
}

// The places in identity.details.
const (
	packageDetail = iota
	logicalDetail
	positionDetail
	othersDetail // the target and the further locations
	folderDetail // of a rule whose id starts with one
	details
)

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
	id.details = [details]string{logicalDetail: first.logical, positionDetail: first.position, othersDetail: words(portable(target.path), words(others...))}

	position, logical := first.position, first.logical
	id.details[folderDetail], rule = splitRule(tool, rule)
	var stable namedText
	if advisory, rest := advisoryOf(tool, rule); advisory != "" {
		// Scanners agree on the file that brings a package in, and on nothing finer.
		tool, rule, id.details[packageDetail] = "", advisory, rest
		if first.path != "" {
			position, logical = "", ""
		}
	} else if stable = fingerprint(tool, res); stable.text != "" {
		position = "#" + shortHash(stable.text)
	}
	// Equal code in two functions has one fingerprint, and a scan may hold either alone.
	if stable.text != "" && first.path != "" {
		logical, id.details[logicalDetail] = brief(logical), ""
	} else if first.path != "" && position != "" {
		logical = ""
	}
	id.subject = words(first.project, tool, rule, first.path+position, logical, request)
	id.collisionKey = id.subject
	if hash := unnumbered(stable); hash != stable.text {
		id.collisionKey = words(first.project, tool, rule, first.path+"#"+hash, logical, request)
	}
	return id, first
}

// portable keeps one machine's folders out of a subject.
func portable(file string) string {
	if absolute(file) {
		return path.Base(file)
	}
	return file
}

// separate parts one tool's results that collide, by the details in which they
// differ. Those that differ in none stay one finding.
func separate(ids []*identity) {
	for detail := range details {
		firsts := make(map[string]*identity, len(ids))
		groups := map[*identity][]*identity{} // the later ones of each collision, by the first
		for _, id := range ids {
			if first := firsts[id.collisionKey]; first != nil {
				groups[first] = append(groups[first], id)
			} else {
				firsts[id.collisionKey] = id
			}
		}
		ids = nil
		for first, group := range groups {
			group = append(group, first)
			ids = append(ids, group...)
			if !differ(group, detail) {
				continue
			}
			var among string
			switch detail {
			case folderDetail:
				trimFolders(group)
			case positionDetail:
				among = "among #" + layout(group)
			}
			for _, id := range group {
				added := cmp.Or(words(brief(id.details[detail]), among), "-") // or it would take the subject that any of them has alone
				id.subject, id.collisionKey = words(id.subject, added), words(id.collisionKey, added)
			}
		}
	}
}

// layout is a hash of the positions of all results that collide. One's own position or order would not do alone: after an
// edit it may be another's, and a report cannot tell results that moved from one fixed and another added.
// So they meet only those of a scan that has every one of them in the same place.
func layout(colliding []*identity) string {
	positions := make([]string, len(colliding))
	for i, id := range colliding {
		positions[i] = id.details[positionDetail]
	}
	slices.Sort(positions)
	return shortHash(strings.Join(slices.Compact(positions), " "))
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

// toolVersion matches a version after a tool's name, and all that follows it. A number with no dot
// is one only as a word of its own, since it may be a part of the name, as in flake8 or cwe-78.
var toolVersion = pattern.Lazy(`([ ,(]+(version|ver|release))?([-_ ,(/@:]+v?[0-9]+\.[0-9].*| \(?v?[0-9]+\)?$|[-_@]v[0-9]+$)`)

// toolName is in lower case, is one word, and has no version.
func toolName(name string) string {
	name = strings.Join(strings.Fields(strings.ToLower(name)), " ")
	name = strings.ReplaceAll(cmp.Or(toolVersion().ReplaceAllString(name, ""), name), " ", "-")
	for _, alias := range toolAliases {
		if alias.pattern().MatchString(name) {
			return alias.name
		}
	}
	return name
}

// advisoryID matches the ids of public databases of vulnerabilities.
var advisoryID = pattern.Lazy(`^(?i:CVE-[0-9]{4}-[0-9]{4,}|GHSA(-[0-9a-z]{4}){3}|(GO|RUSTSEC|PYSEC|OSV|MAL|GMS|HSEC|RSEC|ELSA|ALAS[0-9]*)-[0-9]{4}-[0-9]+` +
	`|(DSA|DLA|USN)-[0-9]+-[0-9]+|(RHSA|ALSA|RLSA)-[0-9]{4}:[0-9]+)`)

// advisoryOf returns the advisory that a rule is, if it is one, as its database spells it. Grype adds the package's name, which is the rest.
func advisoryOf(tool, rule string) (advisory, rest string) {
	advisory = advisoryID().FindString(rule)
	if rest = rule[len(advisory):]; advisory == "" || rest != "" && tool != "grype" {
		return "", ""
	}
	database, number, _ := strings.Cut(advisory, "-")
	return strings.ToUpper(database) + "-" + strings.ToLower(number), strings.TrimPrefix(rest, "-")
}

// splitRule parts a rule's own id from the folder of its file, which Semgrep puts first, with dots for slashes.
func splitRule(tool, rule string) (folder, own string) {
	if tool != "semgrep" && tool != "opengrep" {
		return "", rule
	}
	dot := strings.LastIndexByte(rule, '.')
	return rule[:dot+1], rule[dot+1:]
}

// trimFolders leaves of the folders of colliding results' rules only the parts that differ. The start is one machine's own.
func trimFolders(colliding []*identity) {
	shared := colliding[0].details[folderDetail]
	for _, id := range colliding {
		for !strings.HasPrefix(id.details[folderDetail], shared) {
			shared = shared[:strings.LastIndexByte(shared[:len(shared)-1], '.')+1]
		}
	}
	for _, id := range colliding {
		id.details[folderDetail] = strings.TrimSuffix(id.details[folderDetail][len(shared):], ".")
	}
}

// stablePartials are the partial fingerprints that are known to follow the code.
// Others hold such things as a commit, an author or a line number.
var stablePartials = []string{"clang/issueHash/v1", "primaryLocationLineHash"}

// fingerprint returns the result's stable fingerprint, whose text is empty if it has none.
// Of several versions it takes the earliest, which the most versions of a tool give.
func fingerprint(tool string, res *result) (stable namedText) {
	if tool == "grype" { // which hashes the path that it was told to scan
		return stable
	}
	for _, f := range res.Fingerprints {
		if isHash(f.text) && (stable.text == "" || f.name < stable.name) {
			stable = f
		}
	}
	for _, name := range stablePartials {
		for _, f := range res.PartialFingerprints {
			if stable.text == "" && f.name == name && isHash(f.text) {
				stable = f
			}
		}
	}
	return stable
}

// numberedAfter holds the fingerprints that end in the hash's order of occurrence in the file, and the mark before that number.
var numberedAfter = map[string]string{"primaryLocationLineHash": ":", "matchBasedId/v1": "_"}

// unnumbered cuts that number off, since it passes to the next result when one is fixed.
func unnumbered(f namedText) string {
	if mark, numbered := numberedAfter[f.name]; numbered {
		f.text, _, _ = strings.Cut(f.text, mark)
	}
	return f.text
}

// isHash is false for a path, and for a notice such as Semgrep's "requires login".
func isHash(text string) bool { return text != "" && !strings.ContainsAny(text, ` /\`) }
