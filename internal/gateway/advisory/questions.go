package advisory

import (
	"cmp"
	"context"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Any failure ends the transaction that keeps the locks, and so would an interrupt. While there are locks to
// lose, a question therefore goes on by itself once its asker has given up. Only releases queue behind it.

type question struct {
	done chan struct{}
	row  []string
	err  error
}

// askFor is ask for a session that may have no locks.
func (l *Locks) askFor(ctx context.Context, o txn.Options, s shardwire.Statement) ([]string, error) {
	if _, err := l.answer(ctx); err != nil {
		return nil, err
	}
	if l.txn == nil && len(l.held) == 0 {
		l.open(o)
	}
	return l.ask(ctx, s)
}

// ask returns a query's one row.
func (l *Locks) ask(ctx context.Context, s shardwire.Statement) ([]string, error) {
	if _, err := l.answer(ctx); err != nil {
		return nil, err
	}
	if l.txn == nil {
		return nil, errLost
	}
	if len(l.held) > 0 {
		l.queue(s)
		return l.answer(ctx)
	}
	t := l.txn
	stop := context.AfterFunc(ctx, func() { t.Interrupt(context.Cause(ctx)) })
	row, err := send(t, s)
	for err != nil {
		l.backend = ""
		if err = t.Retry(err); err != nil {
			err = sqlerr.From(err)
			break
		}
		row, err = send(t, s)
	}
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		l.close()
	}
	return row, err
}

// queue sends a statement once the earlier ones have succeeded.
func (l *Locks) queue(s shardwire.Statement) {
	t, before, q := l.txn, l.pending, &question{done: make(chan struct{})}
	l.pending = q
	go func() {
		defer close(q.done)
		if before != nil {
			<-before.done
			q.err = before.err
		}
		if q.err == nil {
			q.row, q.err = send(t, s)
		}
	}()
}

// answer waits for the last one that was queued, if any.
func (l *Locks) answer(ctx context.Context) ([]string, error) {
	q := l.pending
	if q == nil {
		return nil, nil
	}
	select {
	case <-q.done:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if l.pending = nil; q.err == nil {
		return q.row, nil
	}
	l.lost = l.lost || l.holdsAny()
	if l.close(); len(l.held) == 0 { // it only released the last ones
		return nil, nil
	}
	return nil, errLost
}

func send(t *txn.Txn, s shardwire.Statement) (row []string, err error) {
	s.Effect, s.Options = shardwire.Writes, shardwire.Own
	s.Access.Sight, s.Access.Code, s.Access.Care = shardwire.Blind, shardwire.NoCode, shardwire.Traceless
	run, err := t.Send(txn.Batch{Flags: shardwire.SessionLocks, Statements: []txn.Statement{{Statement: s}}})
	if err != nil {
		return nil, err
	}
	defer run.Close()
	if err := run.Buffer(); err != nil {
		return nil, err
	}
	for row == nil {
		messages, err := run.Next(0)
		if err != nil || messages == nil {
			return nil, cmp.Or(err, error(sqlerr.New(sqlerr.CodeInternal, "shard 0 gave no row for an advisory lock")))
		}
		rows, err := pgwire.Rows(messages)
		if err != nil {
			return nil, err
		}
		for _, values := range rows {
			row = make([]string, len(values))
			for i, v := range values {
				row[i] = string(v)
			}
		}
	}
	return row, run.Close()
}
