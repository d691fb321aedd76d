package manifest

import (
	"bytes"
	"fmt"

	"tallowreach.example/echomem/internal/disk"
)

// Check reports damage to a manifest's file, even where the file's other half makes up for it.
func Check(fsys disk.FS, path string) error {
	content, err := disk.ReadFile(fsys, path)
	if err != nil || len(content) < pageSize || isAsWritten(content) { // Open judges a file that is missing or short
		return nil
	}
	return fmt.Errorf("%s is damaged in part; the next start writes it again", path)
}

// isAsWritten allows for a crash between the writes of the two slots.
func isAsWritten(content []byte) bool {
	page := make([]byte, pageSize)
	copy(page, content[:noteSize])
	copy(page[noteSize:], content[:noteSize])
	size := slotSize(len(content))
	first, second := content[pageSize:][:size], content[pageSize+size:]
	_, firstErr := unframe[Record](first)
	_, secondErr := unframe[Record](second)
	between := firstErr == nil && secondErr == nil && !bytes.HasPrefix(second, first[:frameSize(first)])
	return bytes.Equal(page, content[:pageSize]) && (bytes.Equal(first, second) || between)
}
