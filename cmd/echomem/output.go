package main

import (
	"fmt"
	"io"
	"sync/atomic"
)

// checkedOutput keeps the first error of a write, so that no command has to check each line that it prints.
type checkedOutput struct {
	out   io.Writer
	first atomic.Pointer[error]
}

func (o *checkedOutput) Write(p []byte) (int, error) {
	n, err := o.out.Write(p)
	if err != nil {
		o.first.CompareAndSwap(nil, new(err))
	}
	return n, err
}

func (o *checkedOutput) failure() error {
	if err := o.first.Load(); err != nil {
		return fmt.Errorf("the command was carried out, but its answer could not be written: %w", *err)
	}
	return nil
}
