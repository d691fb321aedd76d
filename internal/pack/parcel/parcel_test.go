package parcel

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
)

func readAll(b []byte) (items []Item, err error) {
	err = Read(bytes.NewReader(b), func(item Item) error {
		items = append(items, item)
		return nil
	})
	return items, err
}

func FuzzRead(f *testing.F) {
	f.Add(End(Item{Bytes: []byte("frame"), Skip: 5}.AppendTo(Item{Bytes: []byte("words"), IsDictionary: true}.AppendTo(nil))))
	f.Fuzz(func(t *testing.T, b []byte) {
		items, err := readAll(b)
		if err != nil {
			return
		}
		var written []byte
		for _, item := range items {
			written = item.AppendTo(written)
		}
		if _, err := readAll(written); err == nil {
			t.Fatal("a parcel with no end passed for whole")
		}
		if again, err := readAll(End(written)); err != nil || !reflect.DeepEqual(again, items) {
			t.Fatalf("%v came back as %v: %v", items, again, err)
		}
	})
}

func FuzzParseKeys(f *testing.F) {
	f.Add(AppendKeys(nil, []Key{{0, 6, 9: 1}, {0, 5, 23: 2}, {0xff}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		keys, _ := ParseKeys(b)
		if again, err := ParseKeys(AppendKeys(nil, keys)); err != nil || !slices.Equal(again, keys) {
			t.Fatalf("%v came back as %v: %v", keys, again, err)
		}
	})
}
