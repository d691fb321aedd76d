package crashlog

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A library has bugs of its own, but may as well fault for its caller's. So both name a fault, and neither does alone.

var (
	// libraryFolder gives the folder of installed headers, or of a fetched Go module or crate, from a path with forward slashes.
	libraryFolder = oneOf(`^`, []string{
		`((?:.*\.\./)?/?(?:usr|usr/local|opt/homebrew|opt/local)/include/|/nix/store/.*/include/|.*/(?:vcpkg_installed|vcpkg/installed|\.conan2?|Cellar)/)`,
		`(.*@v[0-9]+\.[0-9]+\.[0-9]+[^/]*/).*\.go$`,
		`((?:.*/)?vendor/[\w.+-]+/)src/.*\.rs$`,
		`(.*(?:cargo/registry/src/[^/]+|/registry/src/[^/]+-[0-9a-f]{16}|/index\.crates\.io-[^/]+|/git/checkouts/[^/]+-[0-9a-f]{16})/[^/]+/)`,
	}, ``)
	// goPackage gives the path of a function's package, in which a dot after the last slash is escaped.
	goPackage = pattern.Lazy(`^(?:vendor/)?((?:.*/)?[^./]+)\.`)
	// goStandard matches those of Go's standard packages that goLibrary lacks.
	goStandard   = pattern.Lazy(`^(archive|compress|container|crypto|database|debug|embed|encoding|errors|expvar|flag|go|hash|html|image|index|mime|net|path|plugin|regexp|text|unique|weak)(/|$)`)
	goVendor     = pattern.Lazy(`^((?:.*/)?vendor/)[\w-]+(?:\.[\w-]+)+/.*\.go$`)
	goClosure    = pattern.Lazy(`\.func[0-9]|-range[0-9]`)
	sharedObject = pattern.Lazy(`\.so(\.[0-9]|$)|\.(dylib|(?i:dll))$`)
	// goRepository matches as much of a function's package as names its repository on most hosts.
	goRepository = pattern.Lazy(`^[^/]+(/[^./]+){1,2}`)
	// goHosted matches the same, but only of a path that starts with a host.
	goHosted = pattern.Lazy(`^[\w-]+(\.[\w-]+)+(/[^./]+){1,2}`)
	// crateFolder gives the name in a fetched crate's folder, without its version or commit.
	crateFolder = pattern.Lazy(`/git/checkouts/([^/]+)-[0-9a-f]{16}/[^/]+/$|([^/]+?)(?:-[0-9]+\.[0-9]+\.[^/]+)?/$`)
	stackStart  = pattern.Lazy(`start_thread$|thread_start$|^_dl_init$|^_start$`)
	cRuntime    = pattern.Lazy(`^(libc|libpthread|ld)[.-]`)
)

// goItself is the library of Go's standard packages.
const goItself = "go"

func slashed(file string) string { return strings.ReplaceAll(file, `\`, "/") }

// findLibrary goes by the frame alone. A shared library that has its sources in the log cannot be told from the program.
func (f frame) findLibrary() string {
	if f.line == "" && sharedObject().MatchString(f.module) {
		return f.module
	}
	file := slashed(f.file)
	if m := goPackage().FindStringSubmatch(f.function); m != nil {
		path, folder := strings.ReplaceAll(m[1], "%2e", "."), strings.TrimSuffix(file, baseName(file))
		inPackage := strings.HasSuffix(folder, path+"/")
		if inPackage && goStandard().MatchString(path) {
			return goItself
		}
		// An inlined closure has the name of its caller's package.
		if m := goVendor().FindStringSubmatch(file); m != nil && (inPackage || goClosure().MatchString(f.function)) {
			return m[1]
		}
	}
	if m := libraryFolder().FindStringSubmatch(file); m != nil {
		return strings.Join(m[1:], "")
	}
	return ""
}

func (r *report) sitesLibrary() string {
	file, _ := splitSource(r.site)
	return frame{file: file}.findLibrary()
}

func (r *report) sitesInLibrary(o Options) bool {
	file, _ := splitSource(r.site)
	site := []frame{{file: file, library: r.sitesLibrary()}}
	o.overrule(site)
	return site[0].library != ""
}

// sitesCrate is the name of the fetched crate or repository in which a Rust panic's site lies, and a slash, or else "".
func (r *report) sitesCrate() string {
	m := crateFolder().FindStringSubmatch(r.sitesLibrary())
	if r.syntax != rustSyntax || m == nil {
		return ""
	}
	return m[1] + m[2] + "/"
}

var withoutDashes = strings.NewReplacer("-", "", "_", "")

// withSitesCrate finds a library in a Rust stack that has no sources: the top frame's crate, if the site's folder has its name.
// A folder may say more, as xml-rs does. With another name, the site was inlined into its caller.
func (r *report) withSitesCrate(frames []frame) []frame {
	top := slices.IndexFunc(frames, func(f frame) bool { return !f.foreign })
	if top < 0 || frames[top].file != "" || r.sitesCrate() == "" {
		return frames
	}
	crate, _, _ := strings.Cut(frames[top].function, "::")
	folder, _, _ := strings.Cut(r.sitesCrate()+r.place(), "/src/")
	if !strings.Contains(withoutDashes.Replace(strings.ToLower(folder)), withoutDashes.Replace(strings.ToLower(crate))) {
		return frames
	}
	frames = slices.Clone(frames)
	for i, f := range frames {
		if f.file == "" && strings.HasPrefix(f.function, crate+"::") {
			frames[i].library = crate
		}
	}
	return frames
}

// adoptLibraries gives the program what only lies where a library would: the folder or module that has its entry, or other code of its own.
func adoptLibraries(frames []frame) {
	var adopted []string
	for _, f := range frames {
		if f.library != "" && !slices.Contains(adopted, f.library) && slices.ContainsFunc(frames, func(other frame) bool { return other.claims(f.library) }) {
			adopted = append(adopted, f.library)
		}
	}
	for i, f := range frames {
		if slices.Contains(adopted, f.library) {
			frames[i].library = ""
		}
	}
}

func (f frame) claims(library string) bool {
	if f.library == "" {
		return strings.HasSuffix(library, "/") && strings.HasPrefix(slashed(f.file), library) &&
			(strings.HasSuffix(f.file, ".rs") || strings.HasSuffix(f.file, ".go"))
	}
	return f.library == library && (f.entry || rustMain().MatchString(f.function))
}

// unit returns the Go repository or the crate that a function's name gives, or "". Unlike its folder, that is the same in every build.
func (f frame) unit() string {
	if crate, _, found := strings.Cut(f.function, "::"); f.rust && found {
		return crate
	}
	return f.repository
}

// adoptProject gives the program the module or crate that has the project's name, wherever that was built from.
func (o Options) adoptProject(frames []frame) {
	for i, f := range frames {
		if o.isProject(f.unit()) {
			frames[i].library = ""
		}
	}
}

func (o Options) isProject(unit string) bool {
	return unit != "" && strings.EqualFold(withoutDashes.Replace(baseName(unit)), withoutDashes.Replace(baseName(o.Project)))
}

// doubtTopModule takes the top frame's module or crate for a library if another calls it. A dependency that `replace` or `path`
// takes from a local folder looks like the program's own code, and must be named as it is where it was fetched.
func (o Options) doubtTopModule(frames []frame) {
	if len(frames) == 0 || frames[0].unit() == "" || o.isProject(frames[0].unit()) {
		return
	}
	caller := slices.IndexFunc(frames, func(f frame) bool { return f.unit() != frames[0].unit() })
	for i := range caller {
		if said, _ := o.owner(frames[i]); said == "" && frames[i].library == "" {
			frames[i].library, frames[i].overruled = frames[i].unit(), true
		}
	}
}

// withoutGosCallers leaves out Go's own packages where they only call back, as encoding/json calls an UnmarshalJSON.
func (by naming) withoutGosCallers(frames []frame) []frame {
	top := libraryFrames(frames)
	if first := slices.IndexFunc(frames, outsideGo); by.after(release050) && first >= 0 {
		top = first
	}
	return append(frames[:top], slices.DeleteFunc(frames[top:], func(f frame) bool { return !outsideGo(f) })...)
}

// libraryFrames counts those on top.
func libraryFrames(frames []frame) (n int) {
	for n < len(frames) && frames[n].library != "" {
		n++
	}
	return n
}

// cutLibraries returns the libraries' frames on top that name a fault, and their callers. With no
// caller any of the libraries may be the program, so each has its frames.
func (by naming) cutLibraries(frames []frame) (top, callers []frame) {
	switch n := libraryFrames(frames); {
	case n == len(frames):
	case frames[0].line == "" && frames[0].module != "", frames[0].library == goItself: // surely not the program's
		return firstFrames(frames[:n]), frames[n:]
	default:
		return by.leading(frames[:n]), frames[n:]
	}
	taken := map[string]int{}
	for _, f := range frames {
		library := f.library
		if library != goItself && strings.HasSuffix(f.file, ".go") { // a vendored module's folder does not show where it starts
			library = goRepository().FindString(f.function)
		}
		taken[library]++
		if taken[library] <= namedFrames && len(top) < maxLibraryFrames {
			top = append(top, f)
		}
	}
	return top, nil
}

// endsInLibrary reports a stack that has lost the callers of a library. That of its own thread or constructor has not.
// With no symbols, such a stack ends in two frames of the C library or the loader. One that is unwound by frame pointers breaks off at the first.
func endsInLibrary(own, all []frame) bool {
	if len(own) == 0 || libraryFrames(own) < len(own) || calls(all, stackStart()) {
		return false
	}
	return slices.ContainsFunc(all[max(len(all)-2, 0):], func(f frame) bool { return !cRuntime().MatchString(f.module) })
}
