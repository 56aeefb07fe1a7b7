package wal

import "math/bits"

// Xids is a set of transactions, with a bit for each.
type Xids map[uint32]uint64

// Has reports whether a transaction is in the set.
func (x Xids) Has(xid uint32) bool { return x[xid/64]>>(xid%64)&1 != 0 }

// Add puts a transaction in the set.
func (x Xids) Add(xid uint32) { x[xid/64] |= 1 << (xid % 64) }

// Remove undoes Add.
func (x Xids) Remove(xid uint32) {
	if rest := x[xid/64] &^ (1 << (xid % 64)); rest != 0 {
		x[xid/64] = rest
	} else {
		delete(x, xid/64)
	}
}

// Without lists the transactions that are not among others.
func (x Xids) Without(others Xids) (rest []uint32) {
	for word, mask := range x {
		for mask &^= others[word]; mask != 0; mask &= mask - 1 {
			rest = append(rest, word*64+uint32(bits.TrailingZeros64(mask)))
		}
	}
	return rest
}

// RemoveBefore removes the transactions that precede one. All must lie within 2^31 of it, as those that PostgreSQL still knows do.
func (x Xids) RemoveBefore(xid uint32) {
	for word := range x {
		if before := int32(xid - word*64); before > 0 {
			if x[word] &= ^uint64(0) << before; x[word] == 0 {
				delete(x, word)
			}
		}
	}
}
