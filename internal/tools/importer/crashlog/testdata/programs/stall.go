package main

import (
	"os"
	"strconv"
	"sync"
)

var (
	cache  sync.Mutex
	rows   = make(chan int)
	counts map[int]int
	value  any = "text"
)

func flush() { cache.Lock(); cache.Lock() }
func queue() { rows <- 1 }
func drain() { <-rows }

func misuse(n int) {
	closed := make(chan int)
	close(closed)
	switch n {
	case 4:
		counts[n]++
	case 5:
		close(closed)
	case 6:
		closed <- n
	case 7:
		_ = value.(int)
	case 8:
		new(sync.WaitGroup).Done()
	}
}

func run(n, workers int) {
	misuse(n)
	var group sync.WaitGroup
	for range workers {
		group.Go([]func(){flush, queue, drain}[n-1])
	}
	group.Wait()
}

func main() {
	n, _ := strconv.Atoi(os.Args[1])
	workers, _ := strconv.Atoi(os.Args[2])
	run(n, workers)
}
