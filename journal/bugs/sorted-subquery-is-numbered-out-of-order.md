# Rows from a sorted subquery were numbered out of order

**Found by** a model testing what clients send.

**How it showed.** `INSERT INTO dst (k) SELECT k FROM (SELECT k FROM src ORDER BY k) s` gave `dst`'s `serial` values in no order. So did a sorted view.

**Cause.** Only the outermost `ORDER BY` counted as an order, so each shard drew for itself.

**Fix.** A query also has an order if its only source has one, or an operand of its set operation. A join has none, in PostgreSQL either. That includes `MERGE`, whose inserts are still numbered by their shards.

**Cost.** Shard 0 draws the values for such rows, which passed through the gateway already.

**Test.** `test/sql/testdata/numbering.sql`.
