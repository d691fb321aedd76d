// Package pattern puts off compiling a regular expression until it is used.
// Every command pays for the package-level variables of all the others.
package pattern

import (
	"regexp"
	"sync"
)

// Lazy returns a function that compiles expr on its first call, and panics if it is malformed.
func Lazy(expr string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(expr) })
}
