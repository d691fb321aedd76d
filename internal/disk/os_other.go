//go:build !linux

package disk

func (f *osFile) flush() error { return f.File.Sync() }

func (*osFile) startWriting(int64) {}

// Seal does nothing, and returns 0.
func Seal(string, int64) int64 { return 0 }

// Room is 0 too.
func Room(string) int64 { return 0 }
