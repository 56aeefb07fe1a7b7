package plan

import (
	"cmp"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// storedAlias marks the catalogs inside cacheQueries, which must not be replaced again.
const storedAlias = "sluice_stored"

// cacheQueries show each sequence with the CACHE that it was given, where shards store 1. pg_dump would refuse to read them as views.
var cacheQueries = map[string]string{
	"pg_sequence": `SELECT seqrelid, seqtypid, seqstart, seqincrement, seqmax, seqmin, COALESCE(size, seqcache) AS seqcache, seqcycle
		FROM pg_catalog.pg_sequence ` + storedAlias + ` LEFT JOIN sluice.sequence_caches ON sequence OPERATOR(pg_catalog.=) seqrelid`,
	"pg_sequences": `SELECT schemaname, sequencename, sequenceowner, data_type, start_value, min_value, max_value, increment_by, cycle,
		COALESCE((SELECT size FROM sluice.sequence_caches WHERE (pg_catalog.pg_identify_object_as_address(1259, sequence, 0)).object_names
			OPERATOR(pg_catalog.=) ARRAY[schemaname, sequencename]::pg_catalog.text[] COLLATE pg_catalog."C"), cache_size) AS cache_size, last_value
		FROM pg_catalog.pg_sequences ` + storedAlias,
}

// declaredCaches returns what to read in place of a catalog of sequences, or nil for any other relation.
func declaredCaches(v *pg.RangeVar) *pg.Node {
	query := cacheQueries[v.Relname]
	if query == "" || v.Schemaname != "" && v.Schemaname != "pg_catalog" || v.Alias.GetAliasname() == storedAlias {
		return nil
	}
	return tree.Subquery(tree.Select(query), cmp.Or(v.Alias.GetAliasname(), v.Relname), tree.Strings(v.Alias.GetColnames())...)
}
