//go:build !linux

package disk

func (f *osFile) flush() error { return f.File.Sync() }

func (*osFile) startWriting(int64) {}
