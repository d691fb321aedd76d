package crashlog

import (
	"path"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// Rust's older mangling calls a method that a trait provides pic::Decode::header, and one of a blanket impl
// <T as pic::Decode>::header. v0 calls both <pic::Png as pic::Decode>::header, just as it does Png's own impl.
// Only the source's file can tell those apart.

var (
	typeParameter = pattern.Lazy(`^[A-Z]\w*$`)
	typePath      = pattern.Lazy(`^\w+(::\w+)+$`)
)

// providedName returns a method's name as the trait's, if its code lies with the trait and not with the type. Otherwise it
// returns "". Where both are in one file the type stays in the name, or the bugs of two types' impls would be one.
func providedName(signature, file string) string {
	name := rustPath(noise().ReplaceAllString(signature, ""))
	var owner, trait, method string
	if m := rustImpl().FindStringSubmatch(name); m != nil {
		owner, trait, method = m[2], m[1], m[3]
	} else if m := rustMethod().FindStringSubmatch(name); m != nil {
		owner, trait, method = m[1], m[2], m[3]
	}
	if trait == "" || rustLibrary().MatchString(trait) {
		return ""
	}
	// A trait's own file often has an impl for each of u8, Vec and the like.
	ownType := typePath().MatchString(owner) && !rustLibrary().MatchString(owner)
	withTrait := ownType && isFileOf(trait, file) && !isFileOf(owner, file)
	if withTrait || typeParameter().MatchString(owner) {
		return trait + method
	}
	return ""
}

// isFileOf reports whether a file is named after an item or its module, as decode.rs is for pic::Decode and pic::decode::Read.
func isFileOf(item, file string) bool {
	file = slashed(file)
	stem, parts := strings.TrimSuffix(path.Base(file), ".rs"), strings.Split(item, "::")
	if stem == "mod" {
		stem = path.Base(path.Dir(file))
	}
	named := func(part string) bool {
		return strings.EqualFold(withoutDashes.Replace(part), withoutDashes.Replace(stem))
	}
	switch last := len(parts) - 1; {
	case last == 0:
		return false
	case last == 1 && (stem == "lib" || stem == "main"):
		return true
	default:
		return named(parts[last]) || named(parts[last-1])
	}
}
