-- Long VALUES and IN lists are planned from a few of their items.
CREATE TABLE t (k int PRIMARY KEY, v int DEFAULT 7, s text, made timestamptz DEFAULT now())
CREATE TABLE ser (id serial PRIMARY KEY, v bigint, s varchar(5), double bigint GENERATED ALWAYS AS (v * 2) STORED)
CREATE TABLE ref (id serial PRIMARY KEY, name text, at timestamptz)
sluice: SELECT create_distributed_table('t', 'k')
sluice: SELECT create_distributed_table('ser', 'id')
sluice: SELECT create_reference_table('ref')
ordered: INSERT INTO t VALUES (-4, DEFAULT, upper('a'), now()), (-3, DEFAULT, upper('a'), now()), (-2, DEFAULT, upper('a'), now()), (-1, DEFAULT, upper('a'), now()), (0, DEFAULT, upper('a'), now()), (1, DEFAULT, upper('a'), now()), (2, DEFAULT, upper('a'), now()), (3, DEFAULT, upper('a'), now()), (4, DEFAULT, upper('a'), now()) RETURNING k, v, s
ordered: INSERT INTO t (s, k) VALUES ($1, 10), ($2, 11), ($1, 12), ($2, 13), ($1, 14), ($2, 15), ($1, 16), ($2, 17), ($1, 18) RETURNING k, v, s with a|b
ordered: INSERT INTO t (k, v) VALUES (20, 0), (21, 1), (22, 2), (23, 3), (24, 4), (25, DEFAULT), (26, 6), (27, 7), (28, 8) RETURNING k, v
ordered: INSERT INTO t (k, v) VALUES (30, DEFAULT), (31, DEFAULT), (32, DEFAULT), (33, DEFAULT), (34, DEFAULT), (35, 5), (36, 6), (37, 7), (38, 8) RETURNING k, v
ordered: INSERT INTO t (k, v) VALUES (20 + 20, 0), (41, 1), (42, 2), (43, 3), (44, 4), (45, 5), (46, 6), (47, 7), (48, 8) RETURNING k, v
error: INSERT INTO t (k, v) VALUES (50, 0), (51, 1), (52, 2), (53, 3), (54, 4), (55, 5), (NULL, 6), (57, 7), (58, 8)
error: INSERT INTO t (k, v) VALUES (50, 0), (51, 1), (52, 2), (53, 3), (54, 4), (55, 5), (56, 6), (57, 7), (58, 8), (1)
error: INSERT INTO t (k, v) VALUES (50, 0), (51, 1), (52, 2), (53, 3), (54, 4), (55, 5), (56, 6), (57, 7), (58, 8), (1, 2, 3)
error: INSERT INTO t (k, v) VALUES (50, 0), (51, 1), (52, 2), (53, 3), (54, 4), (55, 5), (56, 6), (57, 7), (58, 8), (1, 2
ordered: INSERT INTO ser (v, s) VALUES (0, 'a''0'), (-1, 'a''1'), (-2, 'a''2'), (-3, 'a''3'), (-4, 'a''4'), (-5, 'a''5'), (-6, 'a''6'), (-7, 'a''7'), (-8, 'a''8'), (-2147483648, NULL), (1.5, 7) RETURNING *
ordered: INSERT INTO ser VALUES (DEFAULT, '0'::int, $1, DEFAULT), (DEFAULT, '1'::int, $2, DEFAULT), (DEFAULT, '2'::int, $1, DEFAULT), (DEFAULT, '3'::int, $2, DEFAULT), (DEFAULT, '4'::int, $1, DEFAULT), (DEFAULT, '5'::int, $2, DEFAULT), (DEFAULT, '6'::int, $1, DEFAULT), (DEFAULT, '7'::int, $2, DEFAULT), (DEFAULT, '8'::int, $1, DEFAULT) RETURNING * with a|b
ordered: INSERT INTO ser (v) VALUES ((SELECT sum(x) FROM (VALUES (1), (2)) v (x))), (0), (1), (2), (3), (4), (5), (6), (7), (8) RETURNING *
ordered: INSERT INTO ser (v) VALUES (1), ((SELECT sum(x) FROM (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8)) v (x))) RETURNING *
error: INSERT INTO ser (v) VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), ('x')
error: INSERT INTO ser (s) VALUES ('0'), ('1'), ('2'), ('3'), ('4'), ('5'), ('6'), ('7'), ('8'), ('too long')
SELECT * FROM ser
UPDATE t SET v = n.v, made = now() FROM (VALUES (0, 0), (3, -1), (6, -2), (9, -3), (12, -4), (15, -5), (18, -6), (21, -7), (24, -8)) n (k, v) WHERE t.k = n.k RETURNING t.k, t.v
SELECT n.*, t.v FROM (VALUES (0, 0), (3, 1), (6, 2), (9, 3), (12, 4), (15, 5), (18, 6), (21, 7.5), (24, 8)) n (k, w) LEFT JOIN t USING (k) ORDER BY 1
SELECT count(*), sum(v) FROM t WHERE k IN (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8)) OR v IN (VALUES (0), (-1), (-2), (-3), (-4), (-5), (-6), (-7), (-8))
INSERT INTO ref (name, at) VALUES ('n0', '2026-01-01'), ('n1', '2026-01-02'), ('n2', '2026-01-03'), ('n3', '2026-01-04'), ('n4', '2026-01-05'), ('n5', '2026-01-06'), ('n6', '2026-01-07'), ('n7', '2026-01-08'), ('n8', '2026-01-09') RETURNING *
INSERT INTO ref VALUES (20, 'call today', '2026-01-01'), (21, 'call today', '2026-01-02'), (22, 'call today', '2026-01-03'), (23, 'call today', '2026-01-04'), (24, 'call today', '2026-01-05'), (25, 'call today', '2026-01-06'), (26, 'call today', '2026-01-07'), (27, 'call today', '2026-01-08'), (28, 'call today', '2026-01-09'), (30, 'x', 'today 10:00') RETURNING id
SELECT count(DISTINCT (ref.*)::text) FROM ref, t
