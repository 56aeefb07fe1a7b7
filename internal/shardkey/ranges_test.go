package shardkey_test

import (
	"math/rand/v2"
	"testing"

	"github.com/sluicedb/sluice/internal/shardkey"
)

// Release 0.1.0 placed rows by a multiplication, and they must be found where it put them.
func TestEvenRangesAreThoseOfTheFirstRelease(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for shards := uint64(1); shards <= 300; shards++ {
		ranges := shardkey.EvenRanges(int(shards))
		for shard := range shards {
			border := shard << 32 / shards << 32
			for _, hash := range []uint64{border - 1, border, border + 1<<32, random.Uint64()} {
				if got, want := ranges.Shard(hash), int(hash>>32*shards>>32); got != want {
					t.Fatalf("hash %x is on shard %d of %d, and was on %d", hash, got, shards, want)
				}
			}
		}
	}
}

func TestSplitRangesAreOutOfOrder(t *testing.T) {
	ranges := shardkey.NewRanges([]uint32{0, 1 << 31, 1 << 30})
	for hash, want := range map[uint64]int{0: 0, 1<<62 - 1: 0, 1 << 62: 2, 1<<63 - 1: 2, 1 << 63: 1, 1<<64 - 1: 1} {
		if got := ranges.Shard(hash); got != want {
			t.Errorf("hash %x is on shard %d, want %d", hash, got, want)
		}
	}
}

func BenchmarkShard(b *testing.B) {
	ranges, hash := shardkey.EvenRanges(16), uint64(1)
	for b.Loop() {
		hash = hash*6364136223846793005 + 1442695040888963407
		ranges.Shard(hash)
	}
}
