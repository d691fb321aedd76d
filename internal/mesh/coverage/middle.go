package coverage

import "time"

// middle returns the value that would be at len/2 if some were sorted, by quickselect. It reorders them.
func middle(values []time.Duration) time.Duration {
	for wanted := len(values) / 2; ; {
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
