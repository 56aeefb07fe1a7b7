package shardkey

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
)

// canonicalSQL gives each type's canonical text as an expression in v. JSON's
// rendering of times is the one that no setting changes.
var canonicalSQL = [][2]string{
	{"text", `rtrim(v, ' ')`},
	{"smallint", `v::text`},
	{"integer", `v::text`},
	{"bigint", `v::text`},
	{"numeric", `trim_scale(v)::text`},
	{"double precision", `trim_scale(v::numeric)::text`},
	{"uuid", `v::text`},
	{"boolean", `v::text`},
	{"bytea", `chr(92) || 'x' || encode(v, 'hex')`},
	{"date", `to_json(v) #>> '{}'`},
	{"timestamp", `CASE WHEN v = date_trunc('day', v) THEN sluice.key_text(v::date) ELSE replace(to_json(v) #>> '{}', 'T', ' ') END`},
	{"timestamptz", `sluice.key_text(v AT TIME ZONE 'UTC')`},
}

// SQL returns the statements that create these functions, for every key type, in the existing schema sluice:
//
//	sluice.key_text(value) text      the canonical text
//	sluice.key_hash(value) bigint    the hash, with its top bit as the sign
//	sluice.shard_of(value) integer   the shard, by sluice.shard_of_hash(bigint), which must exist
//
// Sluice's own statements pass their values through Type.Hashable.
func SQL() string {
	var b strings.Builder
	const traits = "LANGUAGE sql STABLE PARALLEL SAFE"
	// RETURN binds every name now, so search_path cannot change a hash.
	fmt.Fprintf(&b, `CREATE FUNCTION sluice.text_hash(v text) RETURNS bigint %[1]s
  RETURN coalesce(('x' || encode(substr(sha256(convert_to(v, 'UTF8')), 1, 8), 'hex'))::bit(64)::bigint, 0);
`, traits)
	for _, c := range canonicalSQL {
		fmt.Fprintf(&b, `CREATE FUNCTION sluice.key_text(v %[2]s) RETURNS text %[1]s RETURN %[3]s;
CREATE FUNCTION sluice.key_hash(v %[2]s) RETURNS bigint %[1]s RETURN sluice.text_hash(sluice.key_text(v));
CREATE FUNCTION sluice.shard_of(v %[2]s) RETURNS integer %[1]s RETURN sluice.shard_of_hash(sluice.key_hash(v));
`, traits, c[0], c[1])
	}
	// A polymorphic function cannot use RETURN, so these qualify their names. A cast to text could be a user's own.
	fmt.Fprintf(&b, `CREATE FUNCTION sluice.enum_label(v anyelement) RETURNS text %[1]s AS 'SELECT CASE WHEN v IS NOT NULL THEN pg_catalog.concat(v) END';
CREATE FUNCTION sluice.key_text(v anyenum) RETURNS text %[1]s AS 'SELECT sluice.key_text(sluice.enum_label(v))';
CREATE FUNCTION sluice.key_hash(v anyenum) RETURNS bigint %[1]s AS 'SELECT sluice.key_hash(sluice.enum_label(v))';
CREATE FUNCTION sluice.shard_of(v anyenum) RETURNS integer %[1]s AS 'SELECT sluice.shard_of(sluice.enum_label(v))';
`, traits)
	b.WriteString(`CREATE FUNCTION sluice.try_input(input bytea, encoding name, sample anyelement) RETURNS anyelement
  LANGUAGE plpgsql STABLE AS 'BEGIN sample := pg_catalog.convert_from(input, encoding); RETURN sample;
  EXCEPTION WHEN data_exception THEN RETURN NULL; END';
`)
	return b.String()
}

// Hashable returns a value of this type as an argument for those functions.
// They take no domain over an enum, and a user's implicit cast would make a call with the enum ambiguous.
func (t Type) Hashable(sql string) string {
	if t.Enum {
		return "sluice.enum_label(" + sql + ")"
	}
	return sql
}

var typeNames = map[uint32]string{
	pgtype.Int2OID: "int2", pgtype.Int4OID: "int4", pgtype.Int8OID: "int8", pgtype.NumericOID: "numeric",
	pgtype.UUIDOID: "uuid", pgtype.BoolOID: "bool", pgtype.ByteaOID: "bytea",
	pgtype.DateOID: "date", pgtype.TimestampOID: "timestamp", pgtype.TimestamptzOID: "timestamptz",
}

// HashQuery returns a query for the values that Hash declines. Its parameter is an array in binary
// format, whose element type is returned too: the values themselves if they are binary, else their text
// as bytea, in the encoding that a second parameter names. Each row has a hash and the key in a
// spelling that no setting affects. Text that is not valid gives NullHash and NULL.
func (t Type) HashQuery(binary bool) (sql string, element uint32) {
	name, element := "pg_catalog.text", uint32(pgtype.TextOID)
	if known, ok := typeNames[t.OID]; ok && !t.Enum {
		name, element = `pg_catalog."`+known+`"`, t.OID
	}
	array, value := name, "input"
	if !binary {
		array, element, value = "pg_catalog.bytea", pgtype.ByteaOID, "sluice.try_input(input, $2, NULL::"+name+")"
	}
	if t.OID == pgtype.NumericOID && t.Modifier >= 4 {
		value = fmt.Sprintf("pg_catalog.round(%s, %d)", value, t.scale())
	} else if (t.Family() == LocalTime || t.Family() == Instant) && t.Modifier >= 0 {
		value = fmt.Sprintf("%s::%s(%d)", value, name, t.Modifier)
	}
	hashed := "v"
	if t.Caseless {
		hashed = `pg_catalog.lower(v COLLATE pg_catalog."default")`
	}
	return `SELECT sluice.key_hash(` + hashed + `), pg_catalog.to_json(v) OPERATOR(pg_catalog.#>>) '{}' FROM (SELECT ` + value +
		` AS v FROM pg_catalog.unnest($1::` + array + `[]) input OFFSET 0) keys`, element
}
