package crashlog

import (
	"errors"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// UBSan's report may be one line, with no mark of its own, that starts wherever the program left the
// cursor. So its message must be one that UBSan writes, and its file's name must be borne out.

var undefinedLine = pattern.Lazy(`([^\s:\]]+:[0-9]+(:[0-9]+)?|<unknown>|\(\S+\+0x[0-9a-f]+\)): runtime error: (.+)`)

// undefinedMessages are UBSan's, with N for a number and T for a type in quotes.
var undefinedMessages = []string{
	`(un)?signed integer overflow(: N [-+*] N( cannot be represented in type T)?)?`,
	`negation of N cannot be represented in type T(; cast to an unsigned type to negate this value to itself)?`,
	`division (by zero|of N by N cannot be represented in type T)`,
	`shift exponent N is (negative|too large for N-bit type T)`,
	`left shift of (negative value N|N by N places cannot be represented in type T)`,
	`index N out of bounds for type T`,
	`(load of|store to|reference binding to|member access within|member call on|constructor call on|(down|up)cast of|cast to virtual base of|_Nonnull binding to|dynamic operation on) ` +
		`(null pointer of type T|misaligned address N for type T(, which requires N byte alignment)?|address N (with insufficient space for|which does not point to) an object of type T)`,
	`load of value N, which is not a valid value for type T`,
	`N is outside the range of representable values of type T`,
	`implicit conversion from type T of value N \(N-bit, (un)?signed\) to type T changed the value to N \(N-bit( bitfield)?, (un)?signed\)`,
	`variable length array bound evaluates to non-positive value N`,
	`execution reached (an unreachable program point|the end of a value-returning function without returning a value)`,
	`null pointer (passed as argument N, which is declared to never be null|returned from function declared to never return null)`,
	`passing zero to \w+\(\), which is not a valid argument`,
	`applying (zero offset to null pointer|non-zero offset (N to null pointer|to non-null pointer N produced null pointer))`,
	`(pointer index expression with base|addition of unsigned offset to|subtraction of unsigned offset from) N overflowed to N`,
	`call to function .+ through pointer to incorrect function type T`,
	`assumption (of N byte alignment (\(with offset of N byte\) )?for pointer of type T failed|is violated during execution)`,
	`control flow integrity check for type T failed during [-a-z ]+( \(vtable address N\))?`,
	`invalid ObjC cast, object is a T, but expected a T`,
	`access out of bounds`,
}

var (
	undefinedMessage = pattern.Lazy(`^(?:` + strings.NewReplacer("_Nonnull", "_Nonnull",
		"N", `(?:-?(?:0x[0-9a-fA-F]+|[0-9][-+.0-9e]*|nan|inf)|<unknown>)`, "T", `'[^']*'(?: \(aka '[^']*'\))?`).Replace(strings.Join(undefinedMessages, "|")) + `)`)
	compiledFile = pattern.Lazy(`(?i)\.(c|cc|cpp|cxx|c\+\+|h|hh|hpp|hxx|m|mm|inc|inl|ipp|tcc):[0-9]+`)

	errUnknownCheck = errors.New("this looks like a report of UBSan, but its message is not one that UBSan is known to write")
	errBareName     = errors.New("the report has no stack, so the program's output may have run into the file's name at its start; give the project's folder with --root, or run it with UBSAN_OPTIONS=print_stacktrace=1")
	errNoSuchFile   = errors.New("no file below --root has the name at the start of this report, so the program's output may have run into it; run it with UBSAN_OPTIONS=print_stacktrace=1")
)

// startUndefined returns nil for a line of the program's own.
func startUndefined(m []string) *report {
	_, line := splitSource(m[1])
	compiled, hasColumn := compiledFile().MatchString(m[1]), m[2] != ""
	// A logger gives no column. So after one, a known message is UBSan's even if other output has run into its end.
	switch known := undefinedMessage().FindString(m[3]); {
	case known == m[3] && (compiled || hasColumn || line == "") || known != "" && compiled && hasColumn:
		return &report{kind: kindOf(known), heading: ubsan, site: m[1], message: known, values: known}
	case compiled && hasColumn:
		return &report{err: errUnknownCheck, heading: ubsan, ended: true}
	}
	return nil
}

// confirmSite takes the file's name from a frame or a summary, in which nothing else can run into it.
func (r *report) confirmSite(file, line string) bool {
	siteFile, siteLine := splitSource(r.site)
	if file == "" || line != siteLine || !strings.HasSuffix(siteFile, baseName(file)) {
		return false
	}
	if baseName(siteFile) != baseName(file) {
		r.site = file + r.site[len(siteFile):]
	}
	r.confirmed = true
	return true
}

// checkSite refuses a file's name that the program's output may have run into, as "loading" does in loadingsum.c:3.
// Only a frame, a summary or the project's files can bear out a bare name. After a folder it is safe.
func (r *report) checkSite(hasFile func(string) bool) error {
	file, line := splitSource(r.site)
	switch {
	case r.message == "" || r.confirmed || slices.ContainsFunc(r.first(), func(f frame) bool { return baseName(f.file) == baseName(file) }):
	case line == "" || file != baseName(file):
	case hasFile == nil:
		return errBareName
	case !hasFile(file):
		return errNoSuchFile
	}
	return nil
}

// atSite reports a frame that is where UBSan's check failed.
func (r *report) atSite(f frame) bool { return r.confirmSite(f.file, f.line) }

// follows reports whether next is only what the undefined behaviour in r led to. clang's UBSan checks one
// bad pointer twice and then reports the signal, where gcc's says nothing after the first check.
func (r *report) follows(next *report) bool {
	if r.message == "" || !strings.HasPrefix(next.heading, ubsan) || next.err != nil {
		return false
	}
	if next.message != "" {
		return next.site == r.site && slices.ContainsFunc([]string{"null-pointer", "misaligned-address"}, func(fault string) bool {
			return strings.HasSuffix(r.kind, fault) && strings.HasSuffix(next.kind, fault) && r.kind != next.kind
		})
	}
	own, _ := runNaming.ownFrames(next.first(), next.kind)
	return len(own) > 0 && r.atSite(own[0])
}
