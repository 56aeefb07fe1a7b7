package drive

import (
	"context"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// Repeat runs work again and again on a session of its own until ctx ends, which
// interrupts it. Passing faults are counted under name, and other errors are wrong answers.
func (e *Env) Repeat(ctx context.Context, name string, server int, work func(*client.Conn) error) {
	session := client.Session{Servers: e.Servers, At: server}
	defer session.Close()
	for ctx.Err() == nil {
		conn, err := session.Conn(ctx)
		if err != nil {
			return
		}
		stop := context.AfterFunc(ctx, conn.Interrupt)
		if err = work(conn); err != nil {
			_ = conn.Rollback() // a failure loses the connection, and the next round makes another
		}
		stop()
		switch {
		case err == nil:
		case classify(err) == unexpected:
			e.Wrong("%s: %v", name, err)
			return
		case ctx.Err() == nil:
			e.Count(name+"_restarts", 1)
			alarm.Sleep(ctx, refusalBackoff)
		}
	}
}

// Bitmap is a set of numbers from 0.
type Bitmap []uint64

// NewBitmap returns an empty set with room for the numbers below n.
func NewBitmap(n int64) Bitmap { return make(Bitmap, (n+63)/64) }

// Add returns false if i was there already.
func (b Bitmap) Add(i int64) bool {
	before := b[i/64]
	b[i/64] |= 1 << (i % 64)
	return b[i/64] != before
}
