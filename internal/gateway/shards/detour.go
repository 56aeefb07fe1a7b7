package shards

import (
	"context"
	"log/slog"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/meta/topology"
	"github.com/sluicedb/sluice/internal/secret"
)

const (
	// detourAfter is the direct way's head start. It also spaces the attempts that standbys get while their primary is dead.
	detourAfter = 500 * time.Millisecond
	// directEvery is how often a gateway on a detour tries the direct way.
	directEvery = 2 * time.Second
)

// dialPrimary opens a link to the primary at addr, through one of its standbys if need be. The link
// names its far end, so it does not matter who passes it on.
func dialPrimary(addr string, members []topology.Member, key secret.Secret) (conn *link.Conn, direct bool, err error) {
	type dialed struct {
		conn *link.Conn
		err  error
		via  string
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	results := make(chan dialed)
	try := func(via, onward string, after time.Duration) {
		if !alarm.Sleep(ctx, after) {
			return
		}
		conn, err := link.DialThrough(ctx, via, onward, key)
		select {
		case results <- dialed{conn, err, via}:
		case <-ctx.Done():
			if err == nil {
				conn.Close()
			}
		}
	}
	go try(addr, "", 0)
	ways := 1
	_, plain := link.SplitNamed(addr)
	for _, member := range members {
		if member.Addr != plain {
			ways++
			go try(member.Addr, addr, detourAfter)
		}
	}
	for range ways {
		switch d := <-results; {
		case d.err == nil:
			return d.conn, d.via == addr, nil
		case d.via == addr:
			err = d.err
		}
	}
	return nil, false, err
}

// endDetour replaces a link through a standby with a direct one as soon as it can.
func (c *Cluster) endDetour(shard int, lane Lane, detour *Link) {
	slog.Warn("reaching a primary through its standby", "shard", shard, "primary", detour.addr)
	defer detour.Close()
	for {
		select {
		case <-detour.Done():
			return
		case <-time.After(directEvery):
		}
		if conn, err := link.Dial(context.Background(), detour.addr, c.key); err == nil {
			c.install(shard, lane, detour, &Link{Conn: conn, Term: detour.Term, addr: detour.addr})
			<-conn.Done() // the transactions under way still use the detour
			return
		}
	}
}
