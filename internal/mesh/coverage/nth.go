package coverage

import "time"

// nth returns the value that would be at an index if some were sorted, by quickselect. It reorders them.
func nth(values []time.Duration, wanted int) time.Duration {
	for {
		pivot, less, more := values[len(values)/2], 0, len(values)
		for i := 0; i < more; {
			switch v := values[i]; {
			case v < pivot:
				values[i], values[less] = values[less], v
				less, i = less+1, i+1
			case v > pivot:
				more--
				values[i], values[more] = values[more], v
			default:
				i++
			}
		}
		switch {
		case wanted < less:
			values = values[:less]
		case wanted >= more:
			values, wanted = values[more:], wanted-more
		default:
			return pivot
		}
	}
}
