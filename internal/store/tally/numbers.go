package tally

// zigzag maps a difference that is near 0, on either side, to a small number.
func zigzag(difference uint64) uint64 { return difference<<1 ^ uint64(int64(difference)>>63) }

func unzigzag(n uint64) uint64 { return n>>1 ^ -(n & 1) }

// timeBase is about the time of an index's first claim, or 0 while it has none. Times are stored as distances from it.
type timeBase uint64

func (b timeBase) short(clock uint64) uint64 { return zigzag(clock - uint64(b)) }

func (b timeBase) clock(short uint64) uint64 { return uint64(b) + unzigzag(short) }
