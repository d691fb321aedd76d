package sarif

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
)

// position works out an address (SARIF §3.32.3). Where the report does not say
// where the outermost parent lies, it gives the offset from there (§3.32.4).
func (r *run) position(a address) (string, error) {
	offset := new(big.Int)
	var relative *big.Int
	for depth := range maxNesting {
		var err error
		if a, err = r.listedAddress(a.Index, a); err != nil {
			return "", err
		}
		if a.AbsoluteAddress != nil && a.AbsoluteAddress.Sign() >= 0 {
			return fmt.Sprintf("@%#x", offset.Add(offset, a.AbsoluteAddress)), nil
		}
		if a.RelativeAddress != nil && relative == nil {
			relative = new(big.Int).Add(offset, a.RelativeAddress)
		}
		if !given(a.ParentIndex) || a.OffsetFromParent == nil {
			if depth == 0 && relative == nil {
				return "", nil
			}
			return fmt.Sprintf("@%+#x", cmp.Or(relative, offset)), nil
		}
		offset.Add(offset, a.OffsetFromParent)
		a = address{Index: a.ParentIndex}
	}
	return "", errors.New("the parentIndex of an address leads in a loop")
}

func (r *run) listedAddress(index *int, otherwise address) (address, error) {
	switch {
	case !given(index):
		return otherwise, nil
	case *index >= len(r.Addresses):
		return otherwise, fmt.Errorf("address index %d is out of range: the run has %d", *index, len(r.Addresses))
	}
	return r.Addresses[*index], nil
}
