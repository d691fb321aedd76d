package disk

// ReadBorn returns a file's whole content, and its Born.
func ReadBorn(fsys FS, path string) (content []byte, born int64, err error) {
	file, err := fsys.OpenFile(path, false)
	if err != nil {
		return nil, 0, err
	}
	born = Born(file)
	_ = file.Close() // nothing was written
	content, err = ReadFile(fsys, path)
	return content, born, err
}
