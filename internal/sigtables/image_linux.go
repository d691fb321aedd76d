package sigtables

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/hugepages"
)

const seals = unix.F_SEAL_WRITE | unix.F_SEAL_SHRINK | unix.F_SEAL_GROW

// image is a sealed file, and the tables in a read-only map of it.
type image struct {
	file   *os.File
	info   os.FileInfo
	unmap  func() error
	tables *sig.Tables
}

func newSealedFile(write func(io.Writer) error) (*os.File, error) {
	const name = "echomem-tables"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), name)
	if err = write(file); err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, seals)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// openImage looks at the seals first, so that what it checks after that stays true.
func openImage(file *os.File) (*image, error) {
	if has, err := unix.FcntlInt(file.Fd(), unix.F_GET_SEALS, 0); err != nil || has&seals != seals {
		return nil, fmt.Errorf("%w: their file is not sealed", sig.ErrDamagedTables)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 || info.Size() > sig.TablesBudget {
		return nil, fmt.Errorf("%w: their file has %d bytes", sig.ErrDamagedTables, info.Size())
	}
	mapped, unmap, err := hugepages.Map(file, int(info.Size()))
	if err != nil {
		return nil, err
	}
	tables, err := sig.OpenTables(mapped)
	if err != nil {
		return nil, errors.Join(err, unmap())
	}
	return &image{file, info, unmap, tables}, nil
}

func (i *image) isIn(file *os.File) bool {
	info, err := file.Stat()
	return i != nil && err == nil && os.SameFile(i.info, info)
}

func (i *image) close() {
	if i != nil {
		i.tables.Withdraw()
		_ = i.unmap()      // fails only on what is no map
		_ = i.file.Close() // nothing is written to it
	}
}
