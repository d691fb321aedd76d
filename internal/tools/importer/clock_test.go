package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/client"
)

func TestAnImportDatesEveryFileByItsOwnStart(t *testing.T) {
	dated := make(chan time.Time, 16)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var batch struct{ Claims []client.Request }
		if r.Method != http.MethodPost {
			_, _ = fmt.Fprint(w, `{"agent":"ada"}`)
			return
		}
		if err := json.NewDecoder(r.Body).Decode(&batch); err != nil {
			t.Error(err)
		}
		for _, request := range batch.Claims {
			dated <- request.DefaultAt
		}
		_, _ = fmt.Fprintf(w, `{"results":[%s]}`, strings.Repeat(`,{"status":"stored"}`, len(batch.Claims))[1:])
	}))
	defer node.Close()
	const (
		report = `{"version":"2.1.0","runs":[{"tool":{"driver":{"name":"T"}},"results":[{"ruleId":"A","message":{"text":"m"}},{"ruleId":"B","message":{"text":"m"}}]}]}`
		log    = "src/sum.c:3:30: runtime error: division by zero\n"
		line   = `{"kind":"observe","subject":"s","verdict":"v","run":"r"}` + "\n"
	)
	im := Import{OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
	for _, f := range []struct{ text, project string }{{log, "p"}, {report, "p"}, {line + line, ""}, {line, ""}} {
		path := filepath.Join(t.TempDir(), "file")
		if err := os.WriteFile(path, []byte(f.text), 0o600); err != nil {
			t.Fatal(err)
		}
		file, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		source, err := Open(path, file, Options{Author: Mine, Project: f.project})
		if err == nil {
			err = im.Publish(t.Context(), client.New(node.URL, "token"), source)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	close(dated)
	var offsets []time.Duration
	start := <-dated
	for at := range dated {
		offsets = append(offsets, at.Sub(start))
	}
	if got := fmt.Sprint(offsets); got != "[0s 0s 0s 1µs 2µs]" {
		t.Errorf("after the first, claims were dated %s", got)
	}
}

func TestAPipeAndAVeryLongImportAreDatedAsTheyGo(t *testing.T) {
	start := time.Date(2031, 3, 4, 10, 0, 0, 0, time.UTC)
	for _, round := range []struct {
		after, want time.Duration
		live        bool
	}{{time.Minute, 0, false}, {time.Minute, time.Minute, true}, {2 * time.Hour, 2 * time.Hour, false}} {
		var c clock
		c.begin(start, false)
		c.begin(start.Add(round.after), round.live)
		if c.next.Sub(start) != round.want {
			t.Errorf("%+v: got %v", round, c.next.Sub(start))
		}
	}
}

func TestALogFromAPipeIsDatedAsItIsRead(t *testing.T) {
	source, err := Open("-", strings.NewReader("src/sum.c:3:30: runtime error: division by zero\n"), Options{Author: Mine, Project: "p"})
	if err != nil {
		t.Fatal(err)
	}
	if item := firstItem(source); item.read.IsZero() {
		t.Error("it is dated by the start of the import")
	}
}

// A datingNode notes the date of each claim, and says that every finding was resolved at one time.
type datingNode struct {
	resolvedBy string
	dated      []time.Time
}

func (n *datingNode) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	var batch struct{ Claims []client.Request }
	if r.URL.Path == "/v1/status" {
		_, _ = fmt.Fprint(w, `{"agent":"ada"}`)
	} else if r.Method != http.MethodPost {
		_, _ = fmt.Fprintf(w, `{"findings":[{"resolved_by":%q}]}`, n.resolvedBy)
	} else if err := json.NewDecoder(r.Body).Decode(&batch); err == nil {
		n.dated = append(n.dated, batch.Claims[0].DefaultAt)
		_, _ = fmt.Fprint(w, `{"results":[{"status":"stored"}]}`)
	}
	return w.Result(), nil
}

func TestAPipedReportThatIsThereAtOnceIsDatedAsAFile(t *testing.T) {
	for _, c := range []struct {
		after      time.Duration
		resolvedBy string
		want       time.Duration
	}{
		{time.Second, "", 0}, {time.Second, "bo", time.Second}, {time.Minute, "", time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := &datingNode{resolvedBy: c.resolvedBy}
			im := Import{OnRefusal: func(Refusal) {}, OnProgress: func(int) {}, OnEnd: func() {}}
			for range 2 {
				source, err := Open("-", strings.NewReader("src/sum.c:3:30: runtime error: division by zero\n"), Options{Author: Mine, Project: "p"})
				if err == nil {
					err = im.Publish(t.Context(), client.New("http://node.invalid", "token", client.HTTPClient(&http.Client{Transport: node})), source)
				}
				if err != nil {
					t.Fatal(err)
				}
				time.Sleep(c.after)
			}
			if got := node.dated[1].Sub(node.dated[0]); got != c.want {
				t.Errorf("%+v: the second pipe was dated %v after the first", c, got)
			}
		})
	}
}

func firstItem(source *Source) (first Item) {
	source.Items(func(item Item, _ error) bool { first = item; return false })
	return first
}
