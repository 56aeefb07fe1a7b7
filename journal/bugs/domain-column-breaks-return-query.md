# A call's result lost its domains

Found by a model testing stored code across shards.

**How it showed.** `RETURN QUERY SELECT *` of a table with a domain got 42804, and a record's field took a value that its domain forbids.

**Cause.** PostgreSQL describes a column by its base type, and the answer cast its constants to that.

**Fix.** The query that finds a result's modifiers also tells its domains. A NULL is not cast, since an outer join gives one even for a domain that is `NOT NULL`.

**Test.** `test/sql/testdata/calling_types.sql`.

**Cost and what is left.** The cast checks the value again. `sluice.relabel` would not, but it needs the node's token, which code could read in the answer. So a domain whose check may reject a stored value is kept only for `RETURN QUERY`, and one in a closed schema not at all.
