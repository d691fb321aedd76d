package sarif

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Any part of an address may be a secret, and none says so. So only listed parts are
// published: the scheme, the host, and the path on a site that is known to be public.

// Tools print URLs as they found them, with passwords that hold / ? # or @ unescaped. A parser takes
// the start of such a password for a host or a port, so the credentials come off before it sees the rest.

var (
	hostAndPort = pattern.Lazy(`^(\[[^\]]*\]|[^:]*)(:[0-9]*)?$`)
	domainAlone = pattern.Lazy(`^[\w-]+(\.[\w-]+)+$`)
	startsHost  = pattern.Lazy(`^([A-Za-z][\w.-]*|[0-9][\w-]*\.[\w.-]*[A-Za-z]{2}|[0-9]+(\.[0-9]+){3})([:/?#]|\W*$)|^\[`)
	inParameter = pattern.Lazy(`[?&;#]([\w.\[\]%$:-]+)=`)
)

// withoutCredentials returns what follows them in an address that is given from after its "://".
func withoutCredentials(address string) string {
	end := strings.IndexAny(address+"/", "/?#")
	host := strings.LastIndexByte(address[:end], '@') + 1
	last := strings.LastIndexByte(address, '@')
	switch {
	case last < end:
	case !hostAndPort().MatchString(address[host:end]):
		return address[last+1:]
	case !domainAlone().MatchString(address[host:end]) && address[last-1] != '/' &&
		!inParameter().MatchString(address[end:last]) && startsHost().MatchString(address[last+1:]):
		return address[last+1:] // app:12/ab@db is a password, and web:80/?to=a@b is none
	}
	return address[host:]
}

// sites are the hosts whose paths the user has said are public, as SiteName spells them.
type sites []string

// advisorySites start the addresses of public databases of vulnerabilities.
var advisorySites = []string{
	"nvd.nist.gov/", "cve.org/", "www.cve.org/", "cve.mitre.org/", "cwe.mitre.org/", "capec.mitre.org/", "osv.dev/", "owasp.org/",
	"github.com/advisories/", "pkg.go.dev/vuln/", "rustsec.org/", "avd.aquasec.com/", "security.snyk.io/", "security.alpinelinux.org/",
	"security-tracker.debian.org/", "ubuntu.com/security/", "access.redhat.com/security/", "access.redhat.com/errata/",
}

var (
	plainHost = pattern.Lazy(`^([\pL\pN_.-]+|\[[0-9A-Fa-f:.]+\])(:[0-9]+)?$`)
	port      = pattern.Lazy(`:[0-9]+$`)
	// notOnlyPath matches the signs of another address, of parameters or of a fragment inside a path.
	notOnlyPath = pattern.Lazy(`//|(?i:%2f%2f)|%23|:.*@|[\\"'<>,|=&]`)
)

// SiteName spells a host that a user names. With no port it stands for all its ports.
func SiteName(host string) (string, error) {
	if !plainHost().MatchString(host) {
		return "", errors.New("give a host alone, such as app.example or app.example:8443")
	}
	return strings.ToLower(host), nil
}

// show reports whether a path on a host may be published.
func (s sites) show(host, path string) bool {
	host = strings.ToLower(host)
	listed := slices.Contains(s, host) || len(s) > 0 && slices.Contains(s, port().ReplaceAllString(host, "")) ||
		slices.ContainsFunc(advisorySites, func(start string) bool { return strings.HasPrefix(host+path, start) })
	return listed && !notOnlyPath().MatchString(path)
}

// cutAny cuts text before the first of the marks.
func cutAny(text, marks string) (before, rest string) {
	if at := strings.IndexAny(text, marks); at >= 0 {
		return text[:at], text[at:]
	}
	return text, ""
}

// plainUser matches credentials that can be nothing else: they hold no mark that starts a parameter.
var plainUser = pattern.Lazy(`^[\pL\pN_.%:~+!$*@{}-]*@$`)

// splitAddress parts an address that is given from after its "//". It fails where a part of a password could pass for the host.
func splitAddress(address string) (user, host, rest string, ok bool) {
	authority, rest := cutAny(address, "/?#;")
	at := strings.LastIndexByte(authority, '@') + 1
	user, host = authority[:at], authority[at:]
	ok = plainHost().MatchString(host) && (user == "" || plainUser().MatchString(user)) &&
		(!strings.Contains(rest, "@") || domainAlone().MatchString(authority))
	return user, host, rest, ok
}

// hashed stands for text that is not published, and keeps it apart from other text.
func hashed(text string) string { return masked + shortHash(text) }

// parameterNames stands for a query by a hash of its names. Values play no part: a session's id would part one bug by scan.
func parameterNames(query string) string {
	var names []string
	for _, m := range inParameter().FindAllStringSubmatch(query, -1) {
		names = append(names, m[1])
	}
	if len(names) == 0 {
		return ""
	}
	slices.Sort(names)
	return "?" + hashed(strings.Join(slices.Compact(names), "&"))[:len(masked)+8]
}

// normalRemote gives one spelling to a URI that names no local file. It has no credentials and no
// values of parameters, but still has its path, which roots and rebases may match: see sites.place.
func normalRemote(text string) string {
	name := scheme().FindString(text)
	address, hasHost := strings.CutPrefix(text[len(name):], "//")
	name = strings.ToLower(name)
	bare, query := cutAny(address, "?#;")
	_, host, rest, ok := splitAddress(address)
	path, _ := cutAny(rest, "?#;")
	parsed, err := url.Parse("//host" + strings.TrimRight(path, "/"))
	switch {
	case hasHost && name != "" && ok && err == nil:
		_, query = cutAny(rest, "?#;")
		return name + "//" + strings.ToLower(host) + parsed.EscapedPath() + parameterNames(query)
	case !hasHost && name == "pkg:" && !notOnlyPath().MatchString(bare): // a package's name and version
		return name + bare
	case !hasHost && name != "" && plainHost().MatchString(address): // such as an image and its tag
		return name + address
	case name == "": // a request's target on a site that is not named
		return hashed(strings.TrimRight(bare, "/")) + parameterNames(query)
	}
	return "unparsed:" + shortHash(name+bare)
}

// normalLocal leaves out of a path what only a page's address has.
func normalLocal(text string) string {
	if address, onHost := strings.CutPrefix(text, "//"); onHost && !absolute(address) && strings.Contains(address, "@") {
		_, host, rest, ok := splitAddress(address)
		authority, _ := cutAny(address, "/")
		if ok {
			text = "//" + host + rest
		} else if strings.ContainsAny(authority, ":@?#;") {
			return "unparsed:" + shortHash(text)
		}
	}
	path, _ := cutAny(text, "?")
	if strings.Contains(path, "=") {
		if at := inParameter().FindStringIndex(path); at != nil {
			path = path[:at[0]]
		}
	}
	if len(path) == len(text) {
		return text
	}
	return path + parameterNames(text[len(path):])
}

// place is what is published of a normal path. That of a remote one becomes a hash, unless its site is listed.
func (s sites) place(path string) string {
	name, address, ok := strings.Cut(path, "://")
	if !ok {
		return path
	}
	host, rest := cutAny(address, "/?")
	if page, _ := cutAny(rest, "?"); page == "" || s.show(host, page) {
		return path
	}
	return name + "://" + host + "/" + hashed(rest)
}

// inName matches the signs of an address in the name of a function or an element.
var inName = pattern.Lazy(`/\\*/|[?&;#][\w.\[\]%$:-]+=|[^:]:[^:].*@`)

// logical is what is published of a logical location's name. plain gives that of one with no address.
func (s sites) logical(name string, plain func(string) string) string {
	switch {
	case !strings.ContainsAny(name, "/=@") || !inName().MatchString(name):
		return plain(name)
	case remote(name):
		return s.place(normalRemote(name))
	}
	return hashed(name)
}
