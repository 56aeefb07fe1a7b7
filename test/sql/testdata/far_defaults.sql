-- Defaults and functions that use rows or sequences of another shard than their row's.
CREATE TABLE tenants (k int PRIMARY KEY, coin text)
sluice: SELECT create_distributed_table('tenants', 'k')
INSERT INTO tenants SELECT generate_series(1, 20), 'gold'
CREATE FUNCTION coin_of(who int) RETURNS text STABLE LANGUAGE sql AS 'SELECT coin FROM tenants WHERE k = who'
CREATE TABLE bills (n int, coin text DEFAULT coin_of(7))
CREATE VIEW open_bills AS TABLE bills
refused: INSERT INTO open_bills (n) VALUES (1)
refused: DO 'BEGIN INSERT INTO bills (n) VALUES (1); END'
refused: DO 'BEGIN UPDATE bills SET coin = DEFAULT; END'
DO 'BEGIN INSERT INTO bills (n, coin) VALUES (1, NULL); END'
UPDATE open_bills SET n = 2

CREATE TABLE orders (k int, a serial, b bigint)
sluice: SELECT create_distributed_table('orders', 'k')
CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('orders_a_seq')$$
INSERT INTO orders (k, b) VALUES (1, draw()) RETURNING a, b
INSERT INTO orders (k, b) VALUES (2, draw()) RETURNING a, b
INSERT INTO orders (k, b) VALUES (3, draw()) RETURNING a, b
CREATE FUNCTION place(who int) RETURNS bigint LANGUAGE sql AS $$INSERT INTO orders (k) VALUES (who); SELECT currval('orders_a_seq')$$
sluice: SELECT create_distributed_function('place(int)', 'who')
refused: SELECT place(1)
CREATE FUNCTION last_order() RETURNS bigint LANGUAGE sql AS $$SELECT currval(pg_get_serial_sequence('orders', 'a'))$$
CREATE TABLE notes (id serial, twin bigint)
CREATE FUNCTION last_note() RETURNS bigint LANGUAGE sql AS $$SELECT currval('notes_id_seq')$$
CREATE FUNCTION fill_twin() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.twin := lastval(); RETURN NEW; END'
BEGIN
INSERT INTO notes DEFAULT VALUES
INSERT INTO orders (k) VALUES (1)
SELECT last_note()
SELECT draw()
INSERT INTO orders (k) VALUES (2)
refused: SELECT last_order()
ROLLBACK
BEGIN
SELECT draw()
INSERT INTO orders (k) VALUES (2)
refused: DO 'BEGIN INSERT INTO bills (n, coin) VALUES (lastval(), NULL); END'
ROLLBACK
CREATE TRIGGER fill_twin BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION fill_twin()
INSERT INTO notes DEFAULT VALUES RETURNING *
-- While a sequence fills such a column, other scripts cannot call lastval.
DROP TABLE orders

CREATE TABLE lines (k int, no int)
sluice: SELECT create_distributed_table('lines', 'k')
CREATE FUNCTION next_no(who int) RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM lines WHERE k = who'
INSERT INTO lines SELECT k, next_no(k) FROM tenants, generate_series(1, 3) ORDER BY k
SELECT * FROM lines
refused: INSERT INTO lines SELECT k, next_no(k) FROM tenants, generate_series(1, 3) ORDER BY k RETURNING no

CREATE TABLE documents (k int, x xml)
sluice: SELECT create_distributed_table('documents', 'k')
INSERT INTO documents VALUES (1, '<r><t>&#110;ow</t></r>'), (2, '<r><t>n<!-- -->o<![CDATA[w]]></t></r>'), (3, '<r><t>&#50;001-01-01</t></r>')
SELECT t = current_date FROM documents, XMLTABLE('/r' PASSING x COLUMNS t date) WHERE k = 1
SELECT t = current_date FROM documents, XMLTABLE('/r' PASSING x COLUMNS t date) WHERE k = 2
SELECT t FROM documents, XMLTABLE('/r' PASSING x COLUMNS t date) WHERE k = 3
CREATE FUNCTION as_time(j jsonb) RETURNS time LANGUAGE plpgsql AS $$ DECLARE t time; BEGIN SELECT x INTO t FROM (SELECT (j ->> 0)::interval AS x) s; RETURN t; END $$
SELECT as_time('["23 hours"]')
refused: SELECT as_time('["24 hours"]')
