package sarif

import (
	"net/url"
	"slices"
	"strings"
)

// A Rebase replaces the folder From with To at the start of locations, so that
// checkouts in different places give the same subjects. An empty From stands for
// the root of relative locations.
type Rebase struct{ From, To string }

// rebase applies the rule with the longest From that holds uri, if there is one.
func rebase(uri string, rules []Rebase) (rebased string, ok bool) {
	rebased, longest := uri, -1
	for _, rule := range rules {
		from := folder(normalURI(rule.From))
		if strings.HasPrefix(from, "/") && strings.HasPrefix(uri, "file://") {
			from = "file://" + from
		}
		if from == "" && (absolute(uri) || strings.HasPrefix(uri, "/")) {
			continue
		}
		if rest, within := strings.CutPrefix(folder(uri), from); within && len(from) > longest {
			rebased, longest = strings.TrimSuffix(folder(rule.To)+rest, "/"), len(from)
		}
	}
	return rebased, longest >= 0
}

func folder(uri string) string {
	if uri == "" || strings.HasSuffix(uri, "/") {
		return uri
	}
	return uri + "/"
}

func absolute(uri string) bool {
	scheme, _, found := strings.Cut(uri, ":")
	return found && !strings.Contains(scheme, "/")
}

// normalURI gives equivalent URIs one spelling: no "." or empty segments, a lower-case
// scheme and host, and uniform percent escapes. Text that is no URI stays as it is.
func normalURI(uri string) string {
	parsed, err := url.Parse(uri)
	if err != nil || parsed.Opaque != "" {
		return uri
	}
	parsed.Host, parsed.OmitHost, parsed.User = strings.ToLower(parsed.Host), false, nil
	parsed.RawPath, parsed.Path = "", cleanPath(parsed.Path)
	return parsed.String()
}

// cleanPath keeps "..", as SARIF §3.10.2 demands: past a symbolic link, x/../a.c is not a.c.
func cleanPath(path string) string {
	segments := slices.DeleteFunc(strings.Split(path, "/"), func(s string) bool { return s == "" || s == "." })
	if strings.HasPrefix(path, "/") {
		return "/" + strings.Join(segments, "/")
	}
	return strings.Join(segments, "/")
}

// repositoryName drops what differs between clones: credentials and ".git".
func repositoryName(uri string) string {
	return strings.TrimSuffix(normalURI(uri), ".git")
}
