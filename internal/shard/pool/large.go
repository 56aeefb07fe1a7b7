package pool

import (
	"runtime"
	"slices"
)

// copyAtOnce bounds one copy. Go cannot interrupt that, and a node may have no other thread for its leases and links.
const copyAtOnce = 1 << 20

// appendPolitely is append for a part of any size.
func appendPolitely(out, part []byte) []byte {
	if len(part) <= copyAtOnce {
		return append(out, part...)
	}
	// The room at the end keeps the next messages from moving it all again.
	grown := make([]byte, 0, len(out)+len(part)+copyAtOnce)
	for _, whole := range [][]byte{out, part} {
		for piece := range slices.Chunk(whole, copyAtOnce) {
			grown = append(grown, piece...)
			runtime.Gosched()
		}
	}
	return grown
}
