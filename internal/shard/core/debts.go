package core

import (
	"cmp"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// paymentPatience bounds the wait for a lock while the attempt's other shards are prepared.
const paymentPatience = time.Second

// judgeDebts follows statements that have ended well. It returns why a trial or payment fails, or nil.
func (c *Core) judgeDebts(b *Branch) *Failure {
	r := b.Request
	switch tried := r.View.Tried; {
	case r.Tries() && b.missed:
		return Restart(shardwire.Behind, "a trial found no row")
	case r.Tries():
		b.heldAt = c.Ledger.Try(r.Statements[0].Access.Row)
	case !r.Pays() || b.missed:
	case c.Ledger.Disturbed(r.Statements, tried):
		b.recent = true
		return conflict("a row that the transaction has added to was locked or changed by a concurrent one", 0)
	case r.Then == shardwire.Keep:
		b.Done.Floor = c.Ledger.LastTaker(&b.sight, cmp.Or(r.View.At, tried))
	}
	return nil
}

// outOfPatience reports whether b has waited for a lock as long as its attempt's prepared shards can bear.
func (c *Core) outOfPatience(b *Branch) bool {
	return b.Request.Flags.Has(shardwire.Impatient) && c.now-b.since >= paymentPatience
}

func stillLocked() *Failure {
	return conflict("a row that the transaction has added to stays locked by a concurrent one", 0)
}
