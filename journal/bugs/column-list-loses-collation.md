# A collation in a list of columns was lost across shards

**Found by** a model testing SQL.

**How it showed.** `ORDER BY` on `jsonb_to_record(j) x (name text COLLATE "und-x-icu")` gave rows in no order, `min` was wrong, and groups were split.

**Cause.** The planner looked for `COLLATE` and for users' types only among a statement's nodes. In a column's definition they are plain fields. So the gateway merged by bytes what the shards had sorted otherwise.

**Fix.** `namedCollations` finds every `COLLATE` and every name of a type, wherever it stands, and casts that are written as calls. The check of calls that are routed by a text key had the same gap, and now shares it. Parameters' types count too, and the fields of a temporary table's columns.

A sibling: an expression that the shards group or aggregate came back as a column, so its `COLLATE` no longer overrode another operand's. That gave 42P22, or the other's order. If two collations may meet, such an operand now keeps the query from being aggregated on the shards.

**Cost.** Those queries gather their rows.

**Test.** `collations.sql` in `test/sql`.
