package manifest

import "testing"

func withBookmark(r *Record) { r.Bookmarks = []Bookmark{{Series: 1, At: 2}} }

func TestBookmarksOutlastOnlyAStartThatFindsEverything(t *testing.T) {
	for store, kept := range map[Store]int{{}: 1, {LacksInner: true}: 0, {LacksOuter: true}: 0, {LogDamaged: true}: 0} {
		m, fs := running(t)
		must(t, m.Update(withBookmark))
		m, store.Claims = open(t, fs.Kill()), 1
		must(t, m.Begin(store))
		if len(m.Record().Bookmarks) != kept {
			t.Errorf("after finding %+v it has %v", store, m.Record().Bookmarks)
		}
	}
}

func TestTheOperatorsWordBringsNoBookmarkBack(t *testing.T) {
	m, _ := running(t)
	must(t, m.Update(withBookmark))
	for _, lost := range []bool{true, false} {
		must(t, m.Update(func(r *Record) { r.Lost = lost }))
	}
	if held := m.Record().Bookmarks; held != nil {
		t.Errorf("it has %v", held)
	}
}
