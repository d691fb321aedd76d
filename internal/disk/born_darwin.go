package disk

import "golang.org/x/sys/unix"

func (f *osFile) born() int64 {
	var stat unix.Stat_t
	if unix.Fstat(f.fd, &stat) != nil {
		return 0
	}
	return stat.Btim.Nano()
}
