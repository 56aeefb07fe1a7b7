// Package loan lets all shards draw from sequences that their own transaction has made or locked.
//
// Shards normally get values from shard 0's node, which cannot reach such a sequence. But no other
// transaction can either. So for one statement the shards take turns in its series, each by itself,
// and afterwards shard 0 goes on past them all. That holds if the statement fails too, since its client may have seen the values.
package loan

import (
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// savepoint keeps the transaction's branches alive if the statement fails.
const savepoint = txn.CleanupSavepoint

// Loan is some sequences, lent to all shards.
type Loan struct {
	txn    *txn.Txn
	shards int
	// names is a JSON array.
	names string
	// last has the values that they had last given, as a JSON object.
	last string
	// saved says that the savepoint is set.
	saved bool
}

// ForCode lends the sequences that the transaction holds and stored code may draw from. It returns nil if there are none.
// Saves says that the statement can run under a savepoint.
func ForCode(t *txn.Txn, shards int, saves bool) (*Loan, error) {
	l := &Loan{txn: t, shards: shards, saved: saves}
	names, err := l.call(1, "held_sequences")
	if err != nil || names[0] == "[]" {
		return nil, err
	}
	l.names = names[0]
	return l, l.begin()
}

func (l *Loan) begin() error {
	last, err := l.call(1, "last_values", l.names)
	if err != nil {
		return err
	}
	l.last = last[0]
	next, err := l.call(1, "next_values", l.names)
	if err == nil {
		_, err = l.call(l.shards, "borrow_sequences", next[0])
	}
	if err != nil || !l.saved {
		return err
	}
	return l.txn.Savepoint(savepoint)
}

// Recover undoes the statement, which has failed, and ends the loan. The caller still has to fail the transaction.
func (l *Loan) Recover() error {
	if !l.saved {
		return nil
	}
	if err := l.txn.RollbackTo(savepoint); err != nil {
		return err
	}
	return l.Return()
}

// Return ends the loan, and moves shard 0's sequences past the values that each shard gave.
func (l *Loan) Return() error {
	if l.saved {
		if err := l.txn.Release(savepoint); err != nil {
			return err
		}
	}
	given, err := l.call(l.shards, "return_sequences", l.names)
	if err == nil {
		_, err = l.call(1, "resume_values", l.last)
	}
	for shard := 1; shard < l.shards && err == nil; shard++ {
		_, err = l.call(1, "pass_values", given[shard])
	}
	return err
}

// call runs a function on the first so many shards, and returns its value on each.
func (l *Loan) call(shards int, function string, args ...string) (values []string, err error) {
	s := catalog.Privileged(function, args...)
	s.Effect, s.Access.Sight = shardwire.RunsCode, shardwire.Blind
	batch := txn.Batch{Flags: shardwire.ChangesSchema}
	for shard := range shards {
		batch.Statements = append(batch.Statements, txn.Statement{Statement: s, Shard: shard, Joined: shard > 0})
	}
	run, err := l.txn.Send(batch)
	if err != nil {
		return nil, err
	}
	defer run.Close()
	values = make([]string, shards)
	for i := 0; i < len(values); {
		messages, err := run.Next(i)
		if err != nil {
			return nil, err
		}
		if rows, _ := pgwire.Rows(messages); len(rows) > 0 {
			values[i] = string(rows[0][0])
		} else if messages == nil {
			i++
		}
	}
	return values, run.Close()
}
