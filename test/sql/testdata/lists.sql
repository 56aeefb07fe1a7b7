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
CREATE TYPE mood AS ENUM ('low', 'high')
CREATE TABLE w (k text PRIMARY KEY, small int2, n int, real float4, c char(3), m mood, tags int[], day date)
sluice: SELECT create_distributed_table('w', 'k')
INSERT INTO w SELECT g, g, g, 16777216, g, 'low', ARRAY[g], date '2026-01-01' + g FROM generate_series(1, 60) g
INSERT INTO w (k) VALUES ('NULL'), (''), (' a,'), ('"'), ('\'), ('{''}')
-- The second statement of a kind has its list as an array, if that means the same.
SELECT k FROM t WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19)
SELECT k FROM t WHERE k IN (0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38)
SELECT k FROM w WHERE k IN ('0', '1', '2', '3', '4', '5', '6', '7', '8', '9', '10', '11', 'NULL', '', ' a,', '{''}')
SELECT k FROM w WHERE k IN ('0', '2', '4', '6', '8', '10', '12', '14', '16', '18', '20', '22', 'NULL', '', ' a,', '{''}')
SELECT k FROM w WHERE k IN ('0', '1', '2', '3', '4', '5', '6', '7', '8', '9', '10', '11', '12', '13', '14', '15', '16', '"', '\') ORDER BY 1
SELECT k FROM w WHERE k IN ('0', '2', '4', '6', '8', '10', '12', '14', '16', '18', '20', '22', '24', '26', '28', '30', '32', '"', '\') ORDER BY 1
SELECT k FROM w WHERE small IN (0, 1, 16, 81, 256, 625, 1296, 2401, 4096, 6561, 10000, 14641, 20736, 28561, 38416, 50625, 65536, 83521, 104976, 130321)
SELECT k FROM w WHERE small IN (0, 2, 32, 162, 512, 1250, 2592, 4802, 8192, 13122, 20000, 29282, 41472, 57122, 76832, 101250, 131072, 167042, 209952, 260642)
SELECT k FROM w WHERE n IN (0, 1, 512, 19683, 262144, 1953125, 10077696, 40353607, 134217728, 387420489, 1000000000, 2357947691, 5159780352, 10604499373, 20661046784, 38443359375, 68719476736, 118587876497, 198359290368, 322687697779)
SELECT k FROM w WHERE n IN (0, 2, 1024, 39366, 524288, 3906250, 20155392, 80707214, 268435456, 774840978, 2000000000, 4715895382, 10319560704, 21208998746, 41322093568, 76886718750, 137438953472, 237175752994, 396718580736, 645375395558)
SELECT count(*) FROM w WHERE real IN (16777217, 16777218, 16777219, 16777220, 16777221, 16777222, 16777223, 16777224, 16777225, 16777226, 16777227, 16777228, 16777229, 16777230, 16777231, 16777232, 16777233, 16777234, 16777235, 16777236)
SELECT count(*) FROM w WHERE real IN (16777217, 16777219, 16777221, 16777223, 16777225, 16777227, 16777229, 16777231, 16777233, 16777235, 16777237, 16777239, 16777241, 16777243, 16777245, 16777247, 16777249, 16777251, 16777253, 16777255)
SELECT k FROM w WHERE c IN ('0   ', '1   ', '2   ', '3   ', '4   ', '5   ', '6   ', '7   ', '8   ', '9   ', '10   ', '11   ', '12   ', '13   ', '14   ', '15   ', '16   ', '17   ', '18   ', '19   ')
SELECT k FROM w WHERE c IN ('0   ', '2   ', '4   ', '6   ', '8   ', '10   ', '12   ', '14   ', '16   ', '18   ', '20   ', '22   ', '24   ', '26   ', '28   ', '30   ', '32   ', '34   ', '36   ', '38   ')
SELECT k FROM w WHERE tags IN ('{0}', '{1}', '{2}', '{3}', '{4}', '{5}', '{6}', '{7}', '{8}', '{9}', '{10}', '{11}', '{12}', '{13}', '{14}', '{15}', '{16}', '{17}', '{18}', '{19}')
SELECT k FROM w WHERE tags IN ('{0}', '{2}', '{4}', '{6}', '{8}', '{10}', '{12}', '{14}', '{16}', '{18}', '{20}', '{22}', '{24}', '{26}', '{28}', '{30}', '{32}', '{34}', '{36}', '{38}')
SELECT count(*) FROM w WHERE m IN ('high', 'low', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high')
SELECT count(*) FROM w WHERE m IN ('high', 'high', 'low', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high', 'high')
SELECT w.k, t.k FROM w LEFT JOIN t ON t.k = w.n AND w.k IN ('0', '1', '2', '3', '4', '5', '6', '7', '8', '9', '10', '11', '12', '13', '14', '15', '16', '17', '18', '19')
SELECT w.k, t.k FROM w LEFT JOIN t ON t.k = w.n AND w.k IN ('0', '2', '4', '6', '8', '10', '12', '14', '16', '18', '20', '22', '24', '26', '28', '30', '32', '34', '36', '38')
SELECT count(*) FROM t a LEFT JOIN t b ON b.k = a.k AND b.v = 7 WHERE NOT b.k IN (1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1)
SELECT count(*) FROM t a LEFT JOIN t b ON b.k = a.k AND b.v = 7 WHERE NOT b.k IN (2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2)
UPDATE t SET v = v + 1 WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19) RETURNING k, v
UPDATE t SET v = v + 1 WHERE k IN (0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38) RETURNING k, v
SELECT k, day - date '2026-01-01' FROM w WHERE (n, k) > (51, '1') ORDER BY k /* 1 */
SELECT k, day - date '2026-01-02' FROM w WHERE (n, k) > (52, '2') ORDER BY k /* 2 */
error: SELECT k FROM t WHERE k IN ('0', 'x', '2', '3', '4', '5', '6', '7', '8', '9', '10', '11', '12', '13', '14', '15', '16', '17', '18', '19')
error: SELECT k FROM t WHERE k IN ('0', '1', 'x', '3', '4', '5', '6', '7', '8', '9', '10', '11', '12', '13', '14', '15', '16', '17', '18', '19')
error: SELECT k FROM t WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19) AND nothing
error: SELECT k FROM t WHERE k IN (0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38) AND nothing
error: SELECT k FROM w WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19)
error: SELECT k FROM w WHERE k IN (0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30, 32, 34, 36, 38)
error: SELECT k FROM w WHERE day = date 'x1'
error: SELECT k FROM w WHERE day = date 'x2'
SELECT k, cardinality($1::int[]) FROM t WHERE k = ANY ($1) with {1,2,3,4,10,11}
error: SELECT k FROM t WHERE k = ANY ($1) with {1,2,3,4,}
-- Arrays with an element for each row are dealt out by the gateway.
ordered: INSERT INTO t (k, s) SELECT * FROM unnest($1::int[], $2::text[]) RETURNING k, v, s with {101,102,103,104,105,106}|{a,NULL,"b,\"}",c\,,"","{"}
ordered: INSERT INTO t (s, k, v) SELECT unnest($2::text[]), unnest($1::int8[]), $3 RETURNING k, v, s with {111,112,113,114}|{a,b,c,d}|5
ordered: INSERT INTO t (v, k) SELECT u.b, a FROM unnest($2::float8[], $1::int[]) u (b, a) ON CONFLICT (k) DO UPDATE SET v = excluded.v + t.v RETURNING k, v with {111,112,115,116}|{1.4,2.6,3,4}
ordered: INSERT INTO t (k) SELECT x FROM unnest($1::numeric[]) x RETURNING k with {120.6,122.4,123,124}
ordered: INSERT INTO t (k) SELECT x FROM unnest($1::int[]) x ON CONFLICT DO NOTHING RETURNING k with {125,123,126,124,127}
ordered: INSERT INTO t (k, s) SELECT * FROM unnest($1::int[], $2::text[]) RETURNING k, s with {131,132,133,134}|{a,b}
ordered: INSERT INTO t (k, s) SELECT * FROM unnest($1::int[], $2::text[]) RETURNING k, s with {141,142,143,144}|{{a,b},{c,d}}
ordered: INSERT INTO t (k, v) SELECT * FROM unnest($1::int[]) WITH ORDINALITY RETURNING k, v with {151,152,153,154}
ordered: INSERT INTO t (k, v) SELECT x, count(*) OVER () FROM unnest($1::int[]) x RETURNING k, v with {161,162,163,164}
ordered: INSERT INTO t (k, s) SELECT unnest($1::int[]), $1::text RETURNING k, s with {171,172,173,174}
ordered: INSERT INTO t (k) SELECT * FROM unnest($1::int[]) LIMIT 2 RETURNING k with {181,182,183,184}
ordered: INSERT INTO t SELECT * FROM unnest($1::int[]) RETURNING k, made = now() with {191,192,193,194}
INSERT INTO t (k) SELECT * FROM unnest($1::int[]) with {}
error: INSERT INTO t (k, s) SELECT * FROM unnest($1::int[], $2::text[]) with {201,202}|{a,b,c}
error: INSERT INTO t (k, s) SELECT * FROM unnest($1::int[], $2::text[]) with {201,NULL,202}|{a,b}
error: INSERT INTO t (k, v) SELECT * FROM unnest($1::int[], $2::int[]) with {201,202,203}|{1,x,3}
error: INSERT INTO t (k, v) SELECT * FROM unnest($1::int[], $2::int[]) with {201,202,203}|{1,,3}
error: INSERT INTO t (k) SELECT * FROM unnest($1::int[]) ON CONFLICT (k) DO UPDATE SET v = 0 with {201,202,201}
SELECT k, v, s FROM t WHERE k = ANY ($1) with {101,102,103,104,105,106,111,112,115,116,121,122}
-- DISTINCT in a merge, and text that is padded.
CREATE TABLE padded (k int, c char(4), loose bpchar, f float8)
sluice: SELECT create_distributed_table('padded', 'k')
INSERT INTO padded SELECT g, (ARRAY['a', E'a\t', 'a b', '', NULL])[1 + g % 5], (ARRAY['a', 'a  ', E'a\t'])[1 + g % 3], (ARRAY['NaN', 'NaN', '1', NULL])[1 + g % 4]::float8 FROM generate_series(1, 60) g
SELECT c, k FROM padded ORDER BY c DESC, k
SELECT k FROM padded ORDER BY loose, k
SELECT DISTINCT c FROM padded ORDER BY c
SELECT DISTINCT f, c FROM padded ORDER BY 2 DESC, f LIMIT 9 OFFSET 3
SELECT DISTINCT k % 7, k % 2 FROM padded ORDER BY 1, 1, 2
SELECT DISTINCT k % 2, k % 2 FROM padded ORDER BY 1, 1
