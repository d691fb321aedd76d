//go:build !linux

package disk

func (f *osFile) flush() error { return f.File.Sync() }

func (*osFile) startWriting(int64) {}

// Seal does nothing, and reports false.
func Seal(string) bool { return false }

// Sealed is false too.
func Sealed(string) bool { return false }
