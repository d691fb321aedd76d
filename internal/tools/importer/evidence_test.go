package importer

import (
	"errors"
	"io/fs"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestAMissingAttachmentDoesNotCostAPipedLog(t *testing.T) {
	missing := func() ([]client.Evidence, error) { return nil, fs.ErrNotExist }
	source, err := Open("-", strings.NewReader("src/a.c:3:30: runtime error: division by zero\n"), Options{Project: "p", Evidence: missing})
	if err != nil {
		t.Fatal(err)
	}
	var items []Item
	for item := range source.Items {
		items = append(items, item)
	}
	if len(items) != 2 || items[0].Request == nil || !errors.Is(items[1].Err, fs.ErrNotExist) {
		t.Errorf("got %+v", items)
	}
}
