CREATE TYPE mood AS ENUM ('calm', 'cross')
CREATE TYPE visit AS (at timestamptz, how mood)
CREATE DOMAIN short AS varchar(3)
CREATE TABLE t (k int PRIMARY KEY, price numeric, note text, at timestamptz)
sluice: SELECT create_distributed_table('t', 'k')
PREPARE sized (int, numeric(8), varchar(3)) AS INSERT INTO t (k, price, note) VALUES ($1, $2, $3) RETURNING price, note
EXECUTE sized (1, 4.35, lower('Row Twelve'))
EXECUTE sized (1.5 + 1, 7, NULL)
PREPARE bare AS INSERT INTO t (k, note) VALUES ($1, $2) RETURNING note
EXECUTE bare (4, true)
EXECUTE bare (2 + 3, 'pad  '::char(5))
error: EXECUTE bare (true, 'x')
error: EXECUTE bare (lower('6'), 'x')
error: EXECUTE bare (3000000000, 'x')
PREPARE others (char(2), bit(2), short, int[], regclass, aclitem) AS SELECT $1, $2, $3, $4, $5, $6 IS NULL FROM t WHERE k = 4
EXECUTE others (lower('ABCD'), B'1010', lower('ABC'), ARRAY[1.6], 't', NULL)
error: EXECUTE others (lower('A'), B'1', 'x', ARRAY[true], 't', NULL)
error: EXECUTE others (lower('A'), B'1', lower('ABCD'), NULL, 't', NULL)
SET DateStyle = SQL
SET TimeZone = 'Asia/Shanghai'
PREPARE timed (int, timestamptz, visit[]) AS INSERT INTO t (k, at) VALUES ($1, $2) RETURNING date_part('epoch', at), date_part('epoch', $3[1].at), $3[1].how
EXECUTE timed (10, to_timestamp(0), ARRAY[(to_timestamp(1), 'cross')::visit])
EXECUTE timed (11, to_timestamp(0), ARRAY[(to_timestamp(1), 'cross')::visit])
EXECUTE timed (12, date '2031-03-01', '{}')
PREPARE shorts (short[]) AS SELECT $1::text
EXECUTE shorts (ARRAY['ab', 'c'])
error: EXECUTE shorts (ARRAY['abcd'])
SELECT name, statement, parameter_types, from_sql, prepare_time <= clock_timestamp() FROM pg_prepared_statements WHERE from_sql ORDER BY name
SELECT count(*) FROM pg_catalog.pg_prepared_statements p WHERE p.name = 'bare'
