package execute

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/draw"
	"github.com/sluicedb/sluice/internal/gateway/copyin"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// numbering lets a long COPY take its serial values from shard 0's node, while the shards go on copying.
// The transaction itself draws for the first rows, which checks the role's rights and takes an xid on shard 0.
// It also draws for the last, which sets currval.
type numbering struct {
	allowed, failed bool
	table           valueTable
}

var integerSizes = map[uint32]int{pgtype.Int2OID: 2, pgtype.Int4OID: 4, pgtype.Int8OID: 8}

var errUnordered = sqlerr.Unsupported("Leave the column that has the sequence out of the list, and the DEFAULT option too. The role needs INSERT on that column.",
	"the rows of this COPY cannot be numbered in their order across shards")

// planTurns tells the Router of the serial columns that shard 0 cannot fill, so that the shards take turns at them.
func (c *copyIn) planTurns(config *copyin.Config, numbered []string) {
	for i := range c.relation.Columns {
		column := &c.relation.Columns[i]
		switch at := slices.Index(c.plan.Columns, column.Name); {
		case !c.relation.DrawsAnywhere(column) || slices.Contains(numbered, column.Name):
		case at < 0:
			config.AllDraw = true
		case config.Format.Default != nil:
			config.Drawn = append(config.Drawn, at)
		}
	}
	if !c.plan.InTurns {
		config.Unordered = errUnordered
	}
}

// lockTable takes the COPY's lock on shard 0, so that no value is drawn while another transaction keeps writers out.
// It comes before the input, while the statement can still be planned again.
func (c *copyIn) lockTable() error {
	if !slices.ContainsFunc(c.defaulted, func(column *catalog.Column) bool {
		return column.Sequence != 0 && (c.plan.Format.Default != nil || !slices.Contains(c.plan.Columns, column.Name))
	}) {
		return nil
	}
	r, all := c.run, target{shard: 0, keys: shardwire.Keys{All: true}}
	access := c.plan.Access
	access.Sight, access.Steady = shardwire.Blind, ""
	r.queue(c.part(lockForInsert(access, c.relation.QualifiedName()), all))
	if err := r.send(txn.Batch{More: true}); err != nil {
		return err
	}
	return cmp.Or(r.batch.Buffer(), r.endBatch())
}

// Numbers implements copyin.Numberer. The node cannot reach a sequence that the transaction has made or changed.
func (c *copyIn) Numbers() bool {
	cat := c.run.env.Catalog
	if c.numbering.failed || cat.Changed || len(c.defaulted) == 0 {
		return false
	}
	for i, column := range c.defaulted {
		shares := slices.ContainsFunc(c.defaulted[:i], func(other *catalog.Column) bool { return other.Sequence == column.Sequence })
		if shares || !column.OnlyDraws() || cat.RelationByOID(column.Sequence) == nil {
			return false
		}
	}
	return true
}

// Number implements copyin.Numberer. After any trouble the transaction draws the rest, and meets the error if there is one.
func (c *copyIn) Number(rows int) func() []copyin.Computed {
	if !c.numbering.allowed || c.numbering.failed {
		return nil
	}
	// A COPY that fails does not wait for this goroutine, which therefore leaves the Run alone.
	env, cluster, drawn := c.run.env, c.run.x.cluster, make(chan [][]int64, 1)
	go func() {
		var columns [][]int64
		for _, column := range c.defaulted {
			values := drawFor(&env, cluster, column, rows)
			if values == nil {
				break
			}
			columns = append(columns, values)
		}
		drawn <- columns
	}()
	return func() []copyin.Computed {
		columns := <-drawn
		if c.numbering.failed = len(columns) < len(c.defaulted); c.numbering.failed {
			return nil
		}
		return c.spell(columns, rows)
	}
}

// spell puts drawn values in the input's format. The result is valid until the next call.
func (c *copyIn) spell(columns [][]int64, rows int) []copyin.Computed {
	table, isBinary := &c.numbering.table, c.plan.Format.Binary
	table.reset(rows, len(columns))
	keyed := !c.copies && c.defaulted[0] == c.relation.KeyColumn()
	values := make([][]byte, len(columns))
	for row := range rows {
		for i, column := range c.defaulted {
			values[i] = appendInteger(values[i][:0], columns[i][row], column.Type, isBinary)
		}
		var hash uint64
		if keyed {
			hash, _ = c.defaulted[0].Base.Hash(shardkey.Value{Data: values[0], Binary: isBinary}) // it fits its type
		}
		table.add(hash, values)
	}
	return table.rows
}

// drawFor returns so many values that fit the column, or nil.
func drawFor(env *Env, cluster *shards.Cluster, column *catalog.Column, count int) (values []int64) {
	name := env.Catalog.RelationByOID(column.Sequence).QualifiedName()
	for len(values) < count {
		l := cluster.Linked(0, shards.Short)
		if l == nil {
			return nil
		}
		got := draw.Ask(env.Context, l.Conn, draw.Question{Name: name, Count: count - len(values)})
		if got.Err != nil {
			return nil
		}
		values = append(values, got.Values...)
	}
	spare := 64 - 8*integerSizes[column.Type]
	if slices.ContainsFunc(values, func(v int64) bool { return v<<spare>>spare != v }) {
		return nil
	}
	return values
}

func appendInteger(b []byte, v int64, oid uint32, isBinary bool) []byte {
	if !isBinary {
		return strconv.AppendInt(b, v, 10)
	}
	var whole [8]byte
	binary.BigEndian.PutUint64(whole[:], uint64(v))
	return append(b, whole[8-integerSizes[oid]:]...)
}
