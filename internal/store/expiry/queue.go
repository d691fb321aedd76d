package expiry

import "tallowreach.example/echomem/internal/store/standing"

// step is what a sweep remembers of an old claim until it judges its finding.
type step struct {
	standing.Claim
	finding, text uint64
	root          bool
}

// stepQueue is a heap of steps with the highest finding on top. Container/heap would allocate for each.
type stepQueue []step

// reaches reports whether any step's finding is at or above a number.
func (q *stepQueue) reaches(finding uint64) bool { return len(*q) > 0 && q.highest() >= finding }

func (q *stepQueue) highest() uint64 { return (*q)[0].finding }

func (q *stepQueue) push(s step) {
	*q = append(*q, s)
	heap, i := *q, len(*q)-1
	for ; i > 0 && heap[(i-1)/2].finding < s.finding; i = (i - 1) / 2 {
		heap[i] = heap[(i-1)/2]
	}
	heap[i] = s
}

func (q *stepQueue) pop() step {
	heap, i := *q, 0
	top, last := heap[0], heap[len(heap)-1]
	*q = heap[:len(heap)-1]
	for child := 1; child < len(*q); i, child = child, 2*child+1 {
		if child+1 < len(*q) && heap[child+1].finding > heap[child].finding {
			child++
		}
		if heap[child].finding <= last.finding {
			break
		}
		heap[i] = heap[child]
	}
	heap[i] = last
	return top
}
