package shardkey

import (
	"fmt"
	"strings"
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
//	sluice.shard_of(value) integer   the shard, among so many
//
// A domain over an enum must be cast to the enum, or to text.
func SQL(shards int) string {
	var b strings.Builder
	const traits = "LANGUAGE sql STABLE PARALLEL SAFE"
	// RETURN binds every name now, so search_path cannot change a hash.
	fmt.Fprintf(&b, `CREATE FUNCTION sluice.text_hash(v text) RETURNS bigint %[1]s
  RETURN coalesce(('x' || encode(substr(sha256(convert_to(v, 'UTF8')), 1, 8), 'hex'))::bit(64)::bigint, 0);
CREATE FUNCTION sluice.shard_of_hash(v bigint) RETURNS integer %[1]s
  RETURN ((((v >> 32) & 4294967295) * %[2]d) >> 32)::integer;
`, traits, shards)
	for _, c := range canonicalSQL {
		fmt.Fprintf(&b, `CREATE FUNCTION sluice.key_text(v %[2]s) RETURNS text %[1]s RETURN %[3]s;
CREATE FUNCTION sluice.key_hash(v %[2]s) RETURNS bigint %[1]s RETURN sluice.text_hash(sluice.key_text(v));
CREATE FUNCTION sluice.shard_of(v %[2]s) RETURNS integer %[1]s RETURN sluice.shard_of_hash(sluice.key_hash(v));
`, traits, c[0], c[1])
	}
	// A polymorphic function cannot use RETURN, so these qualify their names.
	fmt.Fprintf(&b, `CREATE FUNCTION sluice.key_text(v anyenum) RETURNS text %[1]s AS 'SELECT sluice.key_text(v::pg_catalog.text)';
CREATE FUNCTION sluice.key_hash(v anyenum) RETURNS bigint %[1]s AS 'SELECT sluice.key_hash(v::pg_catalog.text)';
CREATE FUNCTION sluice.shard_of(v anyenum) RETURNS integer %[1]s AS 'SELECT sluice.shard_of(v::pg_catalog.text)';
`, traits)
	return b.String()
}
