package main

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cluster"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/tools/load"
)

// sample is how far a node had come, so many seconds into the heal.
type sample struct{ seconds, cpu, gained float64 }

// course is one node's heal.
type course struct {
	samples []sample
	// missing is the other side's claims.
	missing, leastConnected float64
	refused                 bool
}

// watch samples every node each second or so, until ctx has ended.
func watch(ctx context.Context, all []cluster.Node, before []*load.Reading) []course {
	courses, began := make([]course, len(all)), time.Now()
	var group sync.WaitGroup
	for i, node := range all {
		c := &courses[i]
		c.samples, c.missing, c.leastConnected = []sample{{}}, before[len(all)-1-i].Claims, float64(len(all))
		group.Go(func() {
			api, lasting := node.Client(0), context.WithoutCancel(ctx)
			for more := true; more; {
				more = pause.For(ctx, 1500*time.Millisecond) == nil
				if r, err := load.Scrape(lasting, http.DefaultClient, node); err == nil {
					c.samples = append(c.samples, sample{time.Since(began).Seconds(), r.CPUSeconds - before[i].CPUSeconds, r.Claims - before[i].Claims})
					c.leastConnected = min(c.leastConnected, r.Connected)
				}
				state, err := api.Health(lasting)
				c.refused = c.refused || err == nil && state != client.Ready
			}
		})
	}
	group.Wait()
	return courses
}

// at estimates the sample at which the node had gained a share of what it lacked.
func (c *course) at(share float64) sample {
	gained := share * c.missing
	i := slices.IndexFunc(c.samples, func(s sample) bool { return s.gained >= gained })
	if i <= 0 {
		return c.samples[len(c.samples)-1]
	}
	a, b := c.samples[i-1], c.samples[i]
	part := (gained - a.gained) / (b.gained - a.gained)
	return sample{a.seconds + part*(b.seconds-a.seconds), a.cpu + part*(b.cpu-a.cpu), gained}
}

// ownWork is how long the node's cores need for all that it gained, at what a claim cost it in the middle of its backlog.
func (c *course) ownWork() float64 {
	from, to := c.at(0.2), c.at(0.8)
	return (to.cpu - from.cpu) / (to.gained - from.gained) * c.samples[len(c.samples)-1].gained / *cores
}

// report says where the time of a heal went, and what was refused meanwhile.
func report(courses []course, took time.Duration) {
	sorted := func(of func(*course) float64) (all []float64) {
		for i := range courses {
			all = append(all, of(&courses[i]))
		}
		slices.Sort(all)
		return all
	}
	median, last := len(courses)/2, len(courses)-1
	began := sorted(func(c *course) float64 { return c.at(0.05).seconds })
	ended := sorted(func(c *course) float64 { return c.at(0.95).seconds })
	fmt.Printf("the median node and the last had 5%% after %.1f and %.1f s, and 95%% after %.1f and %.1f\n", began[median], began[last], ended[median], ended[last])
	work := sorted((*course).ownWork)[median]
	fmt.Printf("the median node's own work is %.1f s, and the heal took %.2f times that\n", work, took.Seconds()/work)
	least, refused := sorted(func(c *course) float64 { return c.leastConnected }), 0
	for _, c := range courses {
		if c.refused {
			refused++
		}
	}
	fmt.Printf("%d of %d nodes refused reads; connected fell to %.0f on the worst, and %.0f on the median one\n", refused, len(courses), least[0], least[median])
}
