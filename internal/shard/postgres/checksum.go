package postgres

import (
	"bytes"
	"encoding/binary"
)

// lanes are where the 32 sums of PostgreSQL's page checksum start. They are part of its file format, the same in 15 to 18.
var lanes = [32]uint32{
	0x5B1F36E9, 0xB8525960, 0x02AB50AA, 0x1DE66D2A, 0x79FF467A, 0x9BB9F8A3, 0x217E7CD2, 0x83E13D2C,
	0xF8D4474F, 0xE39EB970, 0x42C6AE16, 0x993216FA, 0x7B093B5D, 0x98DAFF3C, 0xF718902A, 0x0B1C9CDB,
	0xE58F764B, 0x187636BC, 0x5D7B3BB1, 0xE73DE7DE, 0x92BEC979, 0xCCA6C0B2, 0x304A0979, 0x85AA43D4,
	0x783125BB, 0x6CA8EAA2, 0xE407EAC6, 0x4B5CFC3E, 0x9FBF8C76, 0x15CA20BE, 0xF2CA9FD3, 0x959BD756,
}

const checksumAt = 8

var zeroPage [pageSize]byte

// isReadable reports whether PostgreSQL would accept a page as the given block of a relation.
func isReadable(page []byte, block uint32, hasChecksum bool) bool {
	const validFlags = 7
	field := func(at int) uint16 { return binary.NativeEndian.Uint16(page[at:]) }
	flags, lower, upper, special := field(10), field(12), field(14), field(16)
	if upper == 0 {
		return bytes.Equal(page, zeroPage[:])
	}
	if flags > validFlags || lower > upper || upper > special || special > pageSize || special%8 != 0 {
		return false
	}
	return !hasChecksum || checksum(page, block) == field(checksumAt)
}

func checksum(page []byte, block uint32) uint16 {
	const row = 4 * len(lanes)
	sums := lanes
	mix := func(words *[row]byte) {
		const prime = 16777619
		for i := range sums {
			mixed := sums[i] ^ binary.NativeEndian.Uint32(words[4*i:])
			sums[i] = mixed*prime ^ mixed>>17
		}
	}
	first := [row]byte(page)
	first[checksumAt], first[checksumAt+1] = 0, 0
	mix(&first)
	for at := row; at < pageSize; at += row {
		mix((*[row]byte)(page[at:]))
	}
	for range 2 {
		mix((*[row]byte)(zeroPage[:]))
	}
	for _, sum := range sums {
		block ^= sum
	}
	return uint16(block%65535 + 1)
}
