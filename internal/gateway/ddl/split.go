package ddl

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
)

// Review may refuse the first split, given the catalogs of one shard and of two. No DDL can commit between it and the split.
type Review func(one, two *catalog.Catalog) error

// Split makes one attempt at the transaction that gives half of a shard's range to child, which must be the
// next number. It calls fork just before it commits, and the parent decides. See package split.
func (r *Runner) Split(ctx context.Context, now timestamp.Timestamp, parent, child int, review Review, fork func(txid.Key) error) error {
	statement := privileged("split_shard", strconv.Itoa(parent), strconv.Itoa(child))
	return r.changeLayout(ctx, now, child, statement, review, func(t *txn.Txn, key txid.Key) error {
		t.DecideOn(parent)
		return fork(key)
	})
}

// EndSplit makes one attempt to tell gateways that none of so many shards has another's rows.
func (r *Runner) EndSplit(ctx context.Context, now timestamp.Timestamp, shards int) error {
	return r.changeLayout(ctx, now, shards, privileged("end_split", strconv.Itoa(shards)), nil, func(*txn.Txn, txid.Key) error { return nil })
}

func (r *Runner) changeLayout(ctx context.Context, now timestamp.Timestamp, shards int, s shardwire.Statement, review Review, beforeCommit func(*txn.Txn, txid.Key) error) error {
	id := txid.ID{Key: txid.Key{Session: txid.NewSeries().Session}, Issued: uint32(now.Elapsed() / time.Second)}
	t := r.txns.NewTxn(nil, nil)
	defer t.Close()
	defer context.AfterFunc(ctx, func() { t.Interrupt(context.Cause(ctx)) })()
	t.Begin(txn.Options{ID: id, Level: txn.ReadCommitted})
	t.Record()

	old := catalog.New(0, shards, catalog.Contents{})
	c := &change{Statement: Statement{Txn: t, Options: txn.Options{ID: id}}, runner: r, before: old, after: old, locked: true}
	queued := s
	queued.Access.Row = schemaTurn // or a steady run of DDL, which has that turn, would always get the lock first
	run := func() error { return c.do(first, queued) }
	if shards == 1 {
		run = func() error { return c.leaveOneShard(queued, review) }
	}
	if err := run(); err != nil {
		return err
	}
	if err := c.do(c.others(), s); err != nil {
		return err
	}
	if err := beforeCommit(t, id.Key); err != nil {
		return err
	}
	return t.Commit()
}

// derivingPatience is how long an attempt at the first split waits for a table whose hidden triggers must change.
const derivingPatience = time.Second

// leaveOneShard runs the first split's statement, between two looks at the catalog.
func (c *change) leaveOneShard(split shardwire.Statement, review Review) error {
	look := privileged("lock_schema", "0")
	look.Access.Row = schemaTurn
	replies, err := c.send(first, look, split, look)
	if err != nil {
		return err
	}
	before, err := wholeCatalog(replies[0][0])
	if err != nil {
		return err
	}
	after, err := wholeCatalog(replies[2][0])
	if err != nil {
		return err
	}
	if err := checkSplit(before, after); err != nil {
		return err
	}
	if err := review(before, after); err != nil {
		return err
	}
	// A table's writers queue behind this wait, and may be waiting for a transaction that never ends.
	if err := c.do(first, sql(fmt.Sprintf(setTimeout, derivingPatience.Milliseconds()))); err != nil {
		return err
	}
	if err := c.deriveAll(); err != nil {
		return err
	}
	// The child gets all that commits before the split, but not the split itself. So it is told in another transaction what to repeat.
	return c.aside(txn.Options{Level: txn.ReadCommitted}, func(own *change) error {
		own.Txn.Record()
		return own.do(first, privileged("leave_for_child", asJSON(append(c.remade, remaking{"copy_changes", c.uncopied}))))
	})
}

// layout is the result of sluice.own_layout.
type layout struct {
	Starts []uint32
	Strays bool
}

var errSweeping = errors.New("a shard is still deleting the rows that a split has given away")

// redoSplits gives all shards the layout with the most ranges. It fails while one that has had a loss holds another's rows, since gateways may not expect any.
func (m *mender) redoSplits() error {
	layouts := make([]layout, len(m.Lost))
	err := m.own.aside(m.options(), func(c *change) error {
		replies, err := c.send(c.all(), privileged("own_layout"))
		for shard := 0; shard < len(layouts) && err == nil; shard++ {
			err = json.Unmarshal([]byte(replies[0][shard].value()), &layouts[shard])
		}
		return err
	})
	if err != nil {
		return err
	}
	starts := slices.MaxFunc(layouts, func(a, b layout) int { return len(a.Starts) - len(b.Starts) }).Starts
	if len(starts) != len(layouts) { // a shard that missed the new version would never serve again
		return errors.New("a split has committed, and its new shard has yet to serve")
	}
	var sweeping error
	for shard, own := range layouts {
		for child := len(own.Starts); child < len(starts); child++ {
			parent := parentOf(starts[:child], starts[child])
			own.Strays = own.Strays || parent == shard
			err := m.own.aside(m.options(), func(c *change) error {
				c.Txn.Record()
				c.locked = true
				return c.do([]int{shard}, privileged("split_shard", strconv.Itoa(parent), strconv.Itoa(child)))
			})
			if err != nil {
				return err
			}
		}
		if own.Strays && m.Lost[shard] {
			sweeping = errSweeping
		}
	}
	return sweeping
}

// parentOf returns the shard whose range had a hash.
func parentOf(starts []uint32, hash uint32) (parent int) {
	for shard, start := range starts {
		if start <= hash && start > starts[parent] {
			parent = shard
		}
	}
	return parent
}
