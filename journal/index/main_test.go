package main

import (
	"os"
	"testing"
)

func TestTheIndexListsEveryEntry(t *testing.T) {
	for page := range pages {
		want, err := render(os.DirFS(".."), page)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := os.ReadFile("../" + page); string(got) != want {
			t.Errorf("journal/%s is out of date: run `go run ./journal/index`", page)
		}
	}
}
