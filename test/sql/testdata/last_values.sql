-- currval and lastval, for values that the rows' own shards have drawn.
CREATE TABLE sale (id serial PRIMARY KEY, buyer int, code text UNIQUE)
CREATE TABLE line (id int GENERATED ALWAYS AS IDENTITY, sale int REFERENCES sale)
CREATE TABLE buyer (id serial PRIMARY KEY, name text)
CREATE TABLE remark (id serial, sale int)
sluice: SELECT create_distributed_table('sale', 'buyer'), create_distributed_table('line', 'sale'), create_distributed_table('buyer', 'id')
BEGIN
INSERT INTO sale (buyer) VALUES (1)
SELECT lastval(), currval('sale_id_seq')
INSERT INTO sale (buyer) VALUES (2)
SELECT lastval(), currval('sale_id_seq')
INSERT INTO sale (buyer) VALUES (3)
SELECT lastval(), currval('sale_id_seq')
INSERT INTO sale (buyer) VALUES (4)
SELECT lastval(), currval('sale_id_seq')
INSERT INTO sale (buyer) VALUES (5)
SELECT lastval(), currval('sale_id_seq')
INSERT INTO sale (buyer) VALUES (1)
SELECT lastval(), currval('sale_id_seq')
INSERT INTO line (sale) VALUES (currval('sale_id_seq')) RETURNING *
INSERT INTO line (sale) VALUES (currval(pg_get_serial_sequence('sale', 'id'))) RETURNING *
SELECT * FROM lastval(), currval('line_id_seq') l, currval('sale_id_seq') s
INSERT INTO sale VALUES (100, 2)
SELECT buyer FROM sale WHERE id = currval('sale_id_seq')
INSERT INTO sale VALUES (DEFAULT, 3, 'a'); SELECT lastval()
INSERT INTO sale (buyer, code) VALUES ($1, 'a') ON CONFLICT (code) DO NOTHING with 4
SELECT lastval() + $1 with 1
INSERT INTO sale (buyer) VALUES (abs(-2))
SELECT lastval()
INSERT INTO buyer (name) VALUES ('x')
SELECT lastval(), currval('sale_id_seq')
INSERT INTO remark (sale) VALUES (1)
SELECT lastval()
SELECT nextval('sale_id_seq')
SELECT lastval(), currval('sale_id_seq')
COMMIT
refused: SELECT currval('sale_id_seq')
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO sale (buyer) VALUES (2)
INSERT INTO sale (buyer) VALUES (2), (3)
refused: SELECT currval('sale_id_seq')
ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO sale (buyer) VALUES (2)
SELECT setval('sale_id_seq', 500)
refused: SELECT currval('sale_id_seq')
ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO sale (buyer) VALUES (2)
SELECT nextval('sale_id_seq') WHERE false
refused: SELECT currval('sale_id_seq')
ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO sale (buyer) VALUES (2)
DISCARD SEQUENCES
refused: SELECT currval('sale_id_seq')
ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO sale (buyer) VALUES (2)
SAVEPOINT s; INSERT INTO sale (buyer) VALUES (2); ROLLBACK TO s
refused: SELECT currval('sale_id_seq')
ROLLBACK
BEGIN ISOLATION LEVEL READ COMMITTED
INSERT INTO sale (buyer) VALUES (2)
DO 'BEGIN PERFORM nextval(''sale_id_seq''); END'
refused: SELECT currval('sale_id_seq')
ROLLBACK
BEGIN
INSERT INTO sale (buyer) VALUES (3)
refused: INSERT INTO line (sale) VALUES (lastval())
ROLLBACK
DROP SCHEMA last_values CASCADE
