package main

import (
	"os"
	"testing"
)

func TestTheIndexListsEveryEntry(t *testing.T) {
	want, err := render(os.DirFS(".."))
	if err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile("../README.md"); string(got) != want {
		t.Error("journal/README.md is out of date: run `go run ./journal/index`")
	}
}
