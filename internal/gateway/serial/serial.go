// Package serial gives a lone INSERT its serial shard key before its transaction begins, so that it runs and commits on one shard.
//
// Shard 0's node draws for many sessions at once, while it holds the table's lock. The commit
// fails if anyone has kept writers out of the table since. Whatever goes wrong, the statement takes the
// general way, on which its own transaction locks and draws. See journal/sequences.md.
package serial

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/draw"
	"github.com/sluicedb/sluice/internal/gateway/execute"
	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/txid"
)

// Trial is how many such INSERTs of a session take the general way. Only that leaves a value for every use of currval.
const Trial = 16

// Session is a session as a statement is about to run.
type Session struct {
	Context context.Context
	Cluster *shards.Cluster
	Txn     *txn.Txn
	Catalog *catalog.Catalog
	Path    catalog.Path
	// Role is the one whose rights count.
	Role string
}

// Keys is what a session keeps. The zero value is ready.
type Keys struct {
	inserts int
	// tried is the last transaction that asked for a key. Its retries take the general way.
	tried txid.ID
	// recalls says that the session has used currval or lastval, and so always takes the general way.
	recalls bool
	// latest has the keys that are still their sequences' currval. If isLast, the final one is lastval too.
	latest []key
	isLast bool
	// Places has the values that shards have drawn.
	Places Places
}

type key struct {
	sequence *catalog.Relation
	value    int64
}

// Draw takes a statement that is a whole transaction, and whose parameters have been described. It reports whether it has given it a key.
func (k *Keys) Draw(s Session, st *execute.Statement, described []uint32) bool {
	if k.recalls || s.Txn.Started() || s.Txn.Attempt().ID == k.tried {
		return false
	}
	in := insertOf(s, st.Plan)
	if in == nil {
		return false
	}
	k.inserts++
	l := s.Cluster.Linked(0, shards.Short)
	if k.inserts <= Trial || l == nil {
		return false
	}
	k.tried = s.Txn.Attempt().ID
	got := draw.Ask(s.Context, l.Conn, draw.Question{
		Name: in.sequenceName, Count: 1, For: draw.Insert{Table: in.tableName, Role: s.Role}, Session: k.tried.Session,
	})
	if got.Err != nil {
		return false
	}
	s.Txn.HeldSince(shardwire.TableLock{Table: in.table.OID, Mode: shardwire.RowExclusive, At: got.At})
	k.latest, k.isLast = append(k.latest, key{in.sequence, got.Values[0]}), true
	st.Plan, st.ParamTypes, st.Bind = in.keyed, append(slices.Clip(described), pgtype.Int8OID), withKey(st.Bind, got.Values[0])
	return true
}

// withKey adds a parameter to the body of a Bind, which has been checked.
func withKey(bind []byte, value int64) []byte {
	formats, rest, _ := pgwire.CutFormats(bind)
	values, rest, _ := pgwire.CutValues(make([][]byte, 0, 16), rest)
	results, _, _ := pgwire.CutFormats(rest)
	count := uint16(len(values) + 1)
	b := binary.BigEndian.AppendUint16(make([]byte, 0, len(bind)+2*len(values)+20), count)
	for i := range values {
		b = pgwire.AppendFormat(b, formats.Binary(i))
	}
	b = binary.BigEndian.AppendUint16(pgwire.AppendFormat(b, true), count)
	for _, v := range append(values, binary.BigEndian.AppendUint64(nil, uint64(value))) {
		b = pgwire.AppendValue(b, v)
	}
	return pgwire.AppendFormats(b, results)
}

// Explain takes the error of a statement that Draw has given a key. One that fails has no commit,
// which would have shown that the sequence was set back under a lock, and the key given again.
func Explain(cat *catalog.Catalog, err error) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || e.Code != "23505" && e.Code != "23P01" {
		return err
	}
	if table := cat.Relation(nil, e.SchemaName, e.TableName); table != nil && table.Kind == catalog.Distributed {
		for _, u := range table.Unique {
			if u.Name == e.ConstraintName && !slices.Contains(u.Uses, table.KeyColumn().Name) {
				return err
			}
		}
	}
	return txn.Restart("a key may have been given again since it was drawn")
}
