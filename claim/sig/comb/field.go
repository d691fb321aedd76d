package comb

import (
	"encoding/binary"
	"math/bits"

	"filippo.io/edwards25519/field"
)

const (
	lanes    = 8
	limbMask = 1<<51 - 1
)

// element is one number modulo p = 2^255 - 19 in each lane, as five limbs of weight 2^51. A limb is at most 2^60.
type element [5][lanes]uint64

// number is 256 bits, the low word first.
type number [4]uint64

func numberOf(b []byte) (n number) {
	for i := range n {
		n[i] = binary.LittleEndian.Uint64(b[8*i:])
	}
	return n
}

func (n number) bytes() (b [32]byte) {
	for i, word := range n {
		binary.LittleEndian.PutUint64(b[8*i:], word)
	}
	return b
}

func (n number) below(limit number) bool {
	var borrow uint64
	for i := range n {
		_, borrow = bits.Sub64(n[i], limit[i], borrow)
	}
	return borrow == 1
}

func (n number) plus(m number) (sum number) {
	var carry uint64
	sum[0], carry = bits.Add64(n[0], m[0], 0)
	sum[1], carry = bits.Add64(n[1], m[1], carry)
	sum[2], carry = bits.Add64(n[2], m[2], carry)
	sum[3], _ = bits.Add64(n[3], m[3], carry)
	return sum
}

func (n number) minus(m number) (difference number) {
	var borrow uint64
	difference[0], borrow = bits.Sub64(n[0], m[0], 0)
	difference[1], borrow = bits.Sub64(n[1], m[1], borrow)
	difference[2], borrow = bits.Sub64(n[2], m[2], borrow)
	difference[3], _ = bits.Sub64(n[3], m[3], borrow)
	return difference
}

// set ignores the top bit of n.
func (e *element) set(lane int, n number) {
	e[0][lane] = n[0] & limbMask
	e[1][lane] = (n[0]>>51 | n[1]<<13) & limbMask
	e[2][lane] = (n[1]>>38 | n[2]<<26) & limbMask
	e[3][lane] = (n[2]>>25 | n[3]<<39) & limbMask
	e[4][lane] = n[3] >> 12 & limbMask
}

// get needs e to be reduced.
func (e *element) get(lane int) number {
	return number{
		e[0][lane] | e[1][lane]<<51, e[1][lane]>>13 | e[2][lane]<<38,
		e[2][lane]>>26 | e[3][lane]<<25, e[3][lane]>>39 | e[4][lane]<<12,
	}
}

func inEveryLane(n number) (e element) {
	for lane := range lanes {
		e.set(lane, n)
	}
	return e
}

// invert inverts every lane, of which none may be zero, or all become so. One inversion of their product by the
// library is much quicker than the same 265 steps in vectors, each of which must wait for the last.
func invert(a *element) {
	var each, earlier [lanes]field.Element
	product := new(field.Element).One()
	reduce(a)
	for lane := range each {
		encoded := a.get(lane).bytes()
		_, _ = each[lane].SetBytes(encoded[:]) // fails only on a wrong length
		earlier[lane] = *product
		product.Multiply(product, &each[lane])
	}
	product.Invert(product)
	for lane := lanes - 1; lane >= 0; lane-- {
		a.set(lane, numberOf(earlier[lane].Multiply(&earlier[lane], product).Bytes()))
		product.Multiply(product, &each[lane])
	}
}
