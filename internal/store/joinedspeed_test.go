package store

import (
	"fmt"
	"testing"
)

// BenchmarkJoined reads stores of so many groups of so many subjects, each of which has so many witnesses.
func BenchmarkJoined(b *testing.B) {
	for _, shape := range [][3]int{{1, 3, 1}, {1, 256, 1}, {1, 256, 100}, {5000, 3, 1}} {
		b.Run(fmt.Sprintf("groups=%d/subjects=%d/witnesses=%d", shape[0], shape[1], shape[2]), func(b *testing.B) {
			benchmarkJoined(b, shape[0], shape[1], shape[2])
		})
	}
}

func benchmarkJoined(b *testing.B, groups, subjects, witnesses int) {
	w := newWorld(b, 1, 1000).withLinks()
	alone, name := w.observe(0, "alone"), func(n int) string { return fmt.Sprint("png overflow read.c copy_", n/subjects, " < caller_", n) }
	for n := range groups * subjects {
		if n%subjects > 0 {
			w.link(1, name(n-1), name(n))
		}
	}
	var member *made
	for n := range groups * subjects * witnesses {
		member = w.observe(n%1000, name(n%(groups*subjects)))
	}
	s := open(b, Options{Dir: b.TempDir(), Signers: w})
	q := WatchQuery{Threshold: Threshold{MinCount: 3, Joined: true}}
	first, err := s.Watch(q, "")
	must(b, err)
	first.Close()
	ingest(b, s, w.claims...)
	run := func(name string, read func() error) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(b, read())
			}
		})
	}
	finding := func(m *made) error {
		_, _, err := s.FindingNumbers(m.Finding())
		return err
	}
	list := func(q FindingQuery) error {
		_, _, err := s.Findings(b.Context(), q)
		return err
	}
	run("a finding with no link", func() error { return finding(alone) })
	run("a member", func() error { return finding(member) })
	run("a joined page", func() error { return list(FindingQuery{MinCount: 3, Joined: true}) })
	run("a joined page by count", func() error { return list(FindingQuery{ByCount: true, Joined: true}) })
	run("explain", func() error {
		_, err := s.ExplainFinding(b.Context(), member.Finding(), 1000)
		return err
	})
	run("a watch of every claim", func() error {
		watch, err := s.Watch(q, first.Position())
		for idle := false; !idle && err == nil; idle = watch.Idle() {
			_, err = watch.Step()
		}
		watch.Close()
		return err
	})
	run("another link and then a member", func() error {
		ingest(b, s, w.link(1, "x", fmt.Sprint(len(w.claims))))
		return finding(member)
	})
}
