package sarif

import (
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"tallowreach.example/echomem/internal/pattern"
)

// A path in this package has one of these forms, and never ends in a slash:
//
//	src/a.c           relative
//	%LIB%/a.c         below a base that is not the project's root
//	/home/a.c         absolute; /D:/a.c on a drive, and //host/share/a.c on a share
//	https://host/a    remote: any URI that names no local file

var (
	// A scheme has two letters or more, since one is a drive.
	scheme = pattern.Lazy(`^[A-Za-z][A-Za-z0-9+.-]+:`)
	drive  = pattern.Lazy(`^[A-Za-z]:$`)
)

func absolute(path string) bool { return strings.HasPrefix(path, "/") }
func remote(path string) bool   { return scheme().MatchString(path) }
func relative(path string) bool { return !absolute(path) && !remote(path) }

// onWindows reports a path on a drive or a share, where letter case does not matter.
func onWindows(path string) bool {
	return absolute(path) && len(path) > 2 && (path[1] == '/' || path[2] == ':')
}

// A spelling says what becomes of a remote path, and of the credentials and parameters of any other.
type spelling struct{ remote, local func(string) string }

var normalSpelling = spelling{remote: normalRemote, local: normalLocal}

func normalPath(text string) string { return normalSpelling.path(text) }

// path gives one spelling to a URI, or to a path as Unix or Windows writes it.
// It keeps "..", as SARIF §3.10.2 demands: past a symbolic link, x/../a.c is not a.c.
func (s spelling) path(text string) string {
	text = slashes.Replace(text)
	if name := scheme().FindString(text); strings.EqualFold(name, "file:") {
		text = text[len(name):]
		if rest, local := strings.CutPrefix(text, "//localhost/"); local {
			text = "/" + rest
		}
	} else if name != "" {
		return s.remote(text)
	}
	text = s.local(text)
	var segments []string
	for segment := range strings.SplitSeq(text, "/") {
		if segment = normalSegment(segment); segment != "" && segment != "." {
			segments = append(segments, segment)
		}
	}
	var start string
	switch {
	case len(segments) > 0 && drive().MatchString(segments[0]):
		start, segments[0] = "/", strings.ToUpper(segments[0])
	case strings.HasPrefix(text, "//") && !strings.HasPrefix(text, "///"):
		start = "//"
	case absolute(text):
		start = "/"
	}
	return start + strings.Join(segments, "/")
}

var slashes = strings.NewReplacer(`\`, "/", "%5C", "/", "%5c", "/")

// normalSegment escapes only what could be misread, or would be dropped from a subject.
func normalSegment(segment string) string {
	if plain, err := url.PathUnescape(segment); err == nil {
		segment = plain
	}
	segment = norm.NFC.String(segment)
	var text strings.Builder
	for len(segment) > 0 {
		r, size := utf8.DecodeRuneInString(segment)
		if strings.ContainsRune("%/# \ufffd", r) || !unicode.IsPrint(r) {
			for _, b := range []byte(segment[:size]) {
				fmt.Fprintf(&text, "%%%02X", b)
			}
		} else {
			text.WriteString(segment[:size])
		}
		segment = segment[size:]
	}
	return text.String()
}

// below returns the rest of path if it lies in folder. The empty folder holds every relative path.
func below(folder, path string) (rest string, ok bool) {
	switch {
	case folder == "":
		return path, relative(path)
	case folder == "/":
		return strings.CutPrefix(path, "/")
	case len(path) < len(folder):
		return "", false
	}
	start, rest := path[:len(folder)], path[len(folder):]
	if start != folder && (!onWindows(folder) || !strings.EqualFold(start, folder)) {
		return "", false
	}
	return strings.TrimPrefix(rest, "/"), rest == "" || rest[0] == '/'
}

// join puts path below folder. Each ".." at its start leaves one folder of an
// absolute path, which is how a compiler in a build folder names the sources.
func join(folder, path string) string {
	for absolute(folder) && strings.HasPrefix(path, "../") {
		folder, path = folder[:max(strings.LastIndexByte(folder, '/'), 1)], path[len("../"):]
	}
	if folder == "" || path == "" || folder == "/" {
		return folder + path
	}
	return folder + "/" + path
}
