package feed

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

// randomClaim has two ranges of integers. Each has a bit for every whole and half number that it includes.
func randomClaim(r *rand.Rand) (written []byte, points [2]uint64) {
	for i := range points {
		low, flags := r.IntN(20), byte(r.IntN(4)<<1)
		high := low + 1 + r.IntN(3)
		written = append(binary.BigEndian.AppendUint64(written, integersWord), flags)
		for _, bound := range []int{low, high} {
			written = binary.BigEndian.AppendUint32(append(written, 0, 0, 0, 4), uint32(bound-10))
		}
		points[i] = 1<<(2*high+int(flags>>2)) - 1<<(2*low+1-int(flags>>1&1))
	}
	return binary.BigEndian.AppendUint64(written, 77), points
}

func TestAClaimIsBarredByExactlyThoseThatOverlapIt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var all []byte
		var points [][2]uint64
		for range 20 {
			written, p := randomClaim(r)
			all, points = append(all, written...), append(points, p)
		}
		var h held
		written, wanted := randomClaim(r)
		h.add(claims(1, append(all, written[:r.IntN(len(written))]...)))
		for i, freed := range slices.Collect(claims(1, all)) {
			want := slices.ContainsFunc(points[i:], func(p [2]uint64) bool { return p[0]&wanted[0] != 0 && p[1]&wanted[1] != 0 })
			if h.bars(slices.Collect(claims(1, written))[0]) != want || h.bars(slices.Collect(claims(2, written))[0]) {
				t.Fatalf("%x among %x: want %t, and false for another statement", wanted, points[i:], want)
			}
			h.free(freed)
		}
	}
}
