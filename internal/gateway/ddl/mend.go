package ddl

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/meta/oracle"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// mendersLock stands for a table among the locks on scaffolds. No table has that OID.
	mendersLock = 1
	// mendPatience bounds a wait for a lock, behind which the clients of the sound shards queue.
	mendPatience = time.Second
)

// Loss says which shards have gone on without some of their commits.
type Loss struct {
	// Lost has an element for each shard.
	Lost []bool
	// Sound is the shard whose copies of the reference tables count.
	Sound int
}

// mender works in many transactions, each of which may be repeated.
type mender struct {
	Loss
	// own.before is the schema as the last of them found it.
	own *change
	// unmet has the statements that have failed on a key.
	unmet []unmet
}

// Mend follows a loss. The shards that have had it serve no client meanwhile.
//
//  1. They redo the DDL (history.go) that they have lost, and then the splits (split.go), which delete rows by their placement.
//  2. All shards take one version of the schema, and give up their slots. Sequences pass the stored values.
//  3. Objects are compared (differing.go), and what the rows of all shards must agree on is made or checked anew (mendrows.go).
//
// Done is called before another gateway can begin.
func (r *Runner) Mend(ctx context.Context, clock *oracle.Client, loss Loss, done func() error) error {
	return r.asMender(ctx, clock, loss, func(m *mender) error {
		for _, step := range []func() error{m.redoLost, m.redoSplits, m.align, func() error { return m.review(nil) }, done} {
			if err := step(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *Runner) asMender(ctx context.Context, clock *oracle.Client, loss Loss, work func(*mender) error) error {
	c, err := r.ownChange(ctx, clock)
	if err != nil {
		return err
	}
	owner, release := r.newOwner()
	defer release()
	if got, err := c.ownScaffolds(owner, mendersLock); err != nil {
		return err
	} else if !got {
		return errOtherMender
	}
	c.Tree, c.before = new(pg.Node), catalog.New(0, len(loss.Lost), catalog.Contents{Prover: confine.Prover{}})
	return work(&mender{Loss: loss, own: c})
}

func (*mender) options() txn.Options {
	patience := shardwire.Settings("").With("lock_timeout", strconv.FormatInt(mendPatience.Milliseconds(), 10))
	return txn.Options{Level: txn.ReadCommitted, Flags: shardwire.Mends, Settings: patience, LockTimeout: mendPatience}
}

// lasts reports whether an error would come again.
func lasts(err error) bool {
	e, ok := errors.AsType[*sqlerr.Error](err)
	return ok && e.Code != "55P03" && !slices.Contains([]string{"08", "40", "53", "57", "58"}, e.Code[:2])
}

// align gives all shards one version, since each counts those itself and serves no plan for another, and shard 0's descriptions.
func (m *mender) align() error {
	return m.own.aside(m.options(), func(c *change) error {
		c.Txn.Record()
		c.locked, c.shards, c.scope = true, c.before.Shards, anew
		var highest uint64
		for _, shards := range [][]int{first, c.others()} { // shard 0 has the DDL lock
			replies, err := c.send(shards, privileged("begin_change", string(single), ""), privileged("own_version"))
			if err != nil {
				return err
			}
			versions, err := numbersIn(replies[1])
			if err != nil {
				return err
			}
			highest = slices.Max(append(versions, highest))
		}
		if err := c.do(c.all(), privileged("take_version", strconv.FormatUint(highest, 10))); err != nil {
			return err
		}
		if err := c.describeAgain(); err != nil {
			return err
		}
		if err := c.do(c.others(), c.copies()...); err != nil {
			return err
		}
		if err := c.relearnTypes(); err != nil {
			return err
		}
		if m.Lost[0] {
			if err := c.passStoredValues(); err != nil {
				return err
			}
		}
		return c.do(c.all(), privileged("end_change"))
	})
}

// relearnTypes is learnTypes for all the types that every shard has. One that has made them anew has given them other OIDs.
func (c *change) relearnTypes() error {
	types := c.after.Types()
	if len(types) == 0 {
		return nil
	}
	replies, err := c.send(c.others(), privileged("type_oids", asJSON(typeNames(types))))
	if err != nil {
		return err
	}
	lacking := map[*catalog.Type]bool{}
	for _, r := range replies[0] {
		var oids []uint32
		if err := json.Unmarshal([]byte(r.value()), &oids); err != nil {
			return err
		}
		for i, oid := range oids {
			lacking[types[i]] = lacking[types[i]] || oid == 0
		}
	}
	if types = slices.DeleteFunc(slices.Clone(types), func(t *catalog.Type) bool { return lacking[t] }); len(types) == 0 {
		return nil
	}
	if replies, err = c.send(c.others(), privileged("type_oids", asJSON(typeNames(types)))); err != nil {
		return err
	}
	return c.learnTypes(types, replies[0])
}

// passStoredValues moves shard 0's sequences, which have gone back with it, past the stored values. Its own count too, since it may have lost a setval.
func (c *change) passStoredValues() error {
	replies, err := c.send(c.all(), privileged("stored_values"))
	if err != nil {
		return err
	}
	for _, stored := range replies[0] {
		if err := c.do(first, privileged("pass_values", stored.value())); err != nil {
			return err
		}
	}
	return nil
}

// change does some work as a transaction of DDL.
func (m *mender) change(s scope, work func(*change) error) error {
	return m.own.aside(m.options(), func(c *change) error {
		c.scope = s
		if err := c.lock(); err != nil {
			return err
		}
		m.own.before = c.before
		if err := c.do(c.all(), privileged("begin_change", string(single), "")); err != nil {
			return err
		}
		if err := work(c); err != nil {
			return err
		}
		if err := c.describeAgain(); err != nil {
			return err
		}
		if err := c.do(c.others(), c.copies()...); err != nil {
			return err
		}
		return c.do(c.all(), privileged("end_change"))
	})
}
