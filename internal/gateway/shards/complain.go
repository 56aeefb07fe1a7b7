package shards

import (
	"context"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// complaintPause is the least time between two complaints about one shard.
const complaintPause = alarm.Period / 3

// dialPrimary opens a link, and complains to the standbys for as long as that fails or drags on.
func (c *Cluster) dialPrimary(shard int, addr string, term uint64) (*link.Conn, error) {
	dialed := make(chan struct{})
	defer close(dialed)
	go func() {
		for {
			select {
			case <-dialed:
				return
			case <-time.After(complaintPause):
				c.complain(shard, term)
			}
		}
	}()
	conn, err := link.Dial(context.Background(), addr, c.key)
	if err != nil {
		c.complain(shard, term)
		return nil, err
	}
	conn.KeepHeard()
	return conn, nil
}

func (c *Cluster) complain(shard int, term uint64) {
	now, last := int64(alarm.Now()), c.complained[shard].Load()
	record := c.topology.Current().Shards[shard]
	if record.Term != term || now < last+int64(complaintPause) || !c.complained[shard].CompareAndSwap(last, now) {
		return
	}
	for _, member := range record.Members {
		if member.Name == record.Primary {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), alarm.Period)
			defer cancel()
			// A complaint that is lost is made again.
			_ = c.standbys.Call(ctx, member.Addr, shardwire.MethodUnreachable, shardwire.Unreachable{Shard: shard, Term: term}, &struct{}{})
		}()
	}
}
