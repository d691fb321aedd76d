package web_test

import (
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

// BenchmarkSearch times the page's search, until its result is shown, on the node that ECHOMEM_API and ECHOMEM_TOKEN name.
func BenchmarkSearch(b *testing.B) {
	api, err := client.FromEnv()
	if err != nil {
		b.Skip(err)
	}
	old, err := api.FirstFindings(b.Context(), client.FindingQuery{MinCount: 2, ByCount: true, Limit: 1000})
	check(b, err)
	page := openPage(b, &node{Server: &httptest.Server{URL: api.API()}})
	page.enter("#sign-in input", os.Getenv("ECHOMEM_TOKEN"))
	page.await("main[data-address]", "")
	for name, draw := range map[string]func() (word, shown string){
		"rare": func() (string, string) {
			subject := old.Findings[rand.N(len(old.Findings))].Subject
			return strings.ToUpper(subject[max(0, len(subject)-12):]), subject
		},
		"absent": func() (string, string) { return fmt.Sprintf("%010x", rand.Uint64()>>24), "" },
	} {
		b.Run(name, func(b *testing.B) {
			var times []time.Duration
			for b.Loop() {
				word, shown := draw()
				began := time.Now()
				page.visit("#/?q=" + word)
				times = append(times, time.Since(began))
				page.await("main", shown)
			}
			slices.Sort(times)
			b.ReportMetric(1e3*times[len(times)/2].Seconds(), "median-ms")
			b.ReportMetric(1e3*times[len(times)-1].Seconds(), "slowest-ms")
		})
	}
}
