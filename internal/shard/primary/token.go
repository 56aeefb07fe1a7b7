package primary

import (
	"encoding/binary"
	"math"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// parameter is one that the node adds, in binary format.
type parameter struct {
	oid   uint32
	value []byte
}

// findHush looks up sluice.hush, which a shard lacks while it keeps the catalog of an earlier release.
func (t *term) findHush() error {
	return t.db.QueryRow(t.ctx, "SELECT coalesce(to_regtype('sluice.hush')::oid, 0)").Scan(&t.hush)
}

// parameters returns a statement's types and Bind, with the token if it is privileged. Any code can have PostgreSQL
// quote parameters in contexts, which code can read. So the token, gathered rows and a call's variables are followed by a sluice.hush.
func (t *term) parameters(s *shardwire.Statement) (types []uint32, bind []byte, ok bool) {
	added := make([]parameter, 0, 2)
	if s.Options&shardwire.Privileged != 0 {
		added = append(added, parameter{pgtype.ByteaOID, t.token})
	}
	if t.hush != 0 && (len(added) > 0 || hasGatheredRows(s) || s.IsCalled() && len(s.ParamTypes) > 0) {
		added = append(added, parameter{oid: t.hush})
	}
	if len(added) == 0 {
		return s.ParamTypes, s.Bind, true
	}
	return withParameters(s.ParamTypes, s.Bind, added)
}

// hasGatheredRows tells them by a parameter of no stated type that is binary, or else is the input of a statement that calls.
func hasGatheredRows(s *shardwire.Statement) bool {
	formats, rest, _ := pgwire.CutFormats(s.Bind)
	if len(rest) < 2 {
		return false
	}
	for i := range int(binary.BigEndian.Uint16(rest)) {
		if (i >= len(s.ParamTypes) || s.ParamTypes[i] == 0) && (formats.Binary(i) || s.Nesting != nil) {
			return true
		}
	}
	return false
}

// queuePrivileged queues one of the node's own statements that takes only the token, and may run users' code.
func (p *pipeline) queuePrivileged(sql string) {
	types, bind, _ := p.t.parameters(&shardwire.Statement{Options: shardwire.Privileged}) // an empty Bind is well formed
	p.backend.QueueOwnBind(sql, types, bind)
	p.backend.QueueExecute()
}

// withParameters adds to the body of a Bind. It reports false if that is malformed or has no room.
func withParameters(types []uint32, bind []byte, added []parameter) (outTypes []uint32, out []byte, ok bool) {
	if len(bind) == 0 {
		bind = make([]byte, 6)
	}
	formats, rest, hasFormats := pgwire.CutFormats(bind)
	values, results, hasValues := pgwire.CutValues(nil, rest)
	count := len(values) + len(added)
	if !hasFormats || !hasValues || formats.Len() > 1 && formats.Len() != len(values) || count > math.MaxUint16 {
		return nil, nil, false
	}
	outTypes = make([]uint32, len(values), count)
	copy(outTypes, types)
	out = binary.BigEndian.AppendUint16(make([]byte, 0, len(bind)+2*count+64), uint16(count))
	for i := range count {
		out = pgwire.AppendFormat(out, i >= len(values) || formats.Binary(i))
	}
	for _, p := range added {
		outTypes, values = append(outTypes, p.oid), append(values, p.value)
	}
	return outTypes, append(pgwire.AppendValues(out, values), results...), true
}
