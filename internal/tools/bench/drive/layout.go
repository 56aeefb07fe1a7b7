package drive

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// The kinds of server.
const (
	Sluice     = "sluice"
	Citus      = "citus"
	PostgreSQL = "postgresql"
)

// plainShards is how many shards one PostgreSQL is taken to have, so that it gets the same transactions.
const plainShards = 8

// Layout says which keys share a shard, so that a scenario can touch a chosen number of shards.
type Layout struct {
	System string `json:"system"`
	Shards int    `json:"shards"`
	// Starts has the start of each shard's range. Without it the ranges are even.
	Starts []uint32 `json:"starts,omitempty"`

	// ranges is made when first needed.
	ranges atomic.Value
}

// ShardOf returns the shard of a bigint key, which must not be negative.
func (l *Layout) ShardOf(key int64) int {
	if l.System == Citus {
		return min(int((hashInt8(key)^1<<31)/uint32(min(1<<32/uint64(l.Shards), 1<<32-1))), l.Shards-1)
	}
	ranges, made := l.ranges.Load().(*shardkey.Ranges)
	if !made {
		if ranges = shardkey.EvenRanges(l.Shards); l.Starts != nil {
			ranges = shardkey.NewRanges(l.Starts)
		}
		l.ranges.Store(ranges)
	}
	var text [20]byte
	return ranges.Shard(shardkey.Sum(strconv.AppendInt(text[:0], key, 10)))
}

// After returns the layout that follows splits of the given shards.
func (l *Layout) After(splits []int) *Layout {
	if len(splits) == 0 {
		return l
	}
	starts := slices.Clone(l.Starts)
	for _, parent := range splits {
		end := uint64(1 << 32)
		for _, start := range starts {
			if start > starts[parent] {
				end = min(end, uint64(start))
			}
		}
		starts = append(starts, uint32((uint64(starts[parent])+end)/2))
	}
	return &Layout{System: l.System, Shards: len(starts), Starts: starts}
}

// hashInt8 is PostgreSQL's hashint8: the last round of Bob Jenkins's lookup3 on one word.
func hashInt8(key int64) uint32 {
	const start = 0x9e3779b9 + 4 + 3923095
	v := [3]uint32{start + (uint32(key) ^ uint32(key>>32)), start, start}
	for i, rotation := range [...]int{14, 11, 25, 16, 4, 14, 24} {
		from, to := v[(i+1)%3], &v[(i+2)%3]
		*to = (*to ^ from) - bits.RotateLeft32(from, rotation)
	}
	return v[2]
}

// Discover finds out what the servers are, and checks ShardOf against them.
func Discover(ctx context.Context, servers client.Servers) (*Layout, error) {
	conn, err := servers.Connect(ctx, 0)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if len(conn.TransactionID()) > 0 {
		// The highest of this many keys is on the last shard, even among thousands of shards.
		result, err := conn.Query("SELECT max(sluice.shard_of(g)) + 1 FROM generate_series(1, 20000) g")
		if err != nil {
			return nil, fmt.Errorf("counting the shards: %w", err)
		}
		layout := &Layout{System: Sluice, Shards: int(result.Int())}
		// Release 0.1.0 has no such table, and no splits. Any other failure shows in the comparison.
		if result, err := conn.Query("SELECT unnest(starts) FROM sluice.layout"); err == nil {
			for _, row := range result.Rows {
				layout.Starts = append(layout.Starts, uint32(row.Int(0)))
			}
		}
		return layout, layout.compare(conn, "sluice.shard_of(g)", func(key int64) int64 { return int64(layout.ShardOf(key)) })
	}
	result, err := conn.Query("SELECT current_setting('citus.shard_count') FROM pg_extension WHERE extname = 'citus'")
	if err != nil || len(result.Rows) == 0 {
		return &Layout{System: PostgreSQL, Shards: plainShards}, err
	}
	layout := &Layout{System: Citus, Shards: int(result.Int())}
	return layout, layout.compare(conn, "hashint8(g)", func(key int64) int64 { return int64(int32(hashInt8(key))) })
}

func (l *Layout) compare(conn *client.Conn, expression string, ours func(int64) int64) error {
	result, err := conn.Query("SELECT g, " + expression + " FROM generate_series(1::bigint, 50) g")
	for _, row := range result.Rows {
		if key := row.Int(0); row.Int(1) != ours(key) {
			return fmt.Errorf("%s places key %d elsewhere than this program expects", l.System, key)
		}
	}
	return err
}
