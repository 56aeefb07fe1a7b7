-- A volatile function sees the rows that its statement has written so far, and runs in the order of the rows.
CREATE TABLE orders (id int PRIMARY KEY)
CREATE TABLE documents (number int, kind text)
CREATE TABLE refunds (number int)
CREATE TABLE menu (id int PRIMARY KEY, position int)
sluice: SELECT create_distributed_table('orders', 'id'), create_distributed_table('documents', 'number'), create_reference_table('menu')
INSERT INTO orders SELECT generate_series(1, 8)
INSERT INTO menu SELECT g, g FROM generate_series(1, 5) g
INSERT INTO documents VALUES (1, 'invoice')
CREATE VIEW invoices AS SELECT number FROM documents WHERE kind = 'invoice'
CREATE FUNCTION add_invoice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO documents VALUES (NEW.number, 'invoice'); RETURN NEW; END $$
CREATE TRIGGER add_invoice INSTEAD OF INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION add_invoice()
CREATE FUNCTION next_position() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(position) + 1 FROM menu); END $$
CREATE FUNCTION next_number() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN greatest((SELECT max(number) FROM documents), (SELECT max(number) FROM refunds)) + 1; END $$
INSERT INTO refunds SELECT next_number() FROM orders
INSERT INTO refunds SELECT n FROM (SELECT next_number() AS n FROM orders ORDER BY id LIMIT 3) first
INSERT INTO invoices SELECT next_number() FROM orders
SELECT * FROM refunds ORDER BY 1
SELECT * FROM documents ORDER BY 1
refused: WITH numbered AS (SELECT next_number() AS n FROM orders) INSERT INTO refunds SELECT n FROM numbered
refused: INSERT INTO menu SELECT id + 10, next_position() FROM orders
refused: UPDATE menu SET position = next_position() FROM orders WHERE orders.id = menu.id
refused: MERGE INTO documents d USING (VALUES ('a'), ('b')) s (kind) ON d.kind = s.kind WHEN NOT MATCHED THEN INSERT VALUES (next_number(), s.kind)
refused: INSERT INTO documents VALUES (next_number(), 'a'), (next_number(), 'b')
refused: INSERT INTO documents VALUES (1, next_number()), (2, next_number()), (3, next_number()), (4, next_number())
-- One row has none before it, and neither has a subquery that runs once.
INSERT INTO menu SELECT id + 10, next_position() FROM orders WHERE id = 1
INSERT INTO documents VALUES (next_number(), 'a')
INSERT INTO documents SELECT next_number(), 'b' FROM orders WHERE id = 2
UPDATE menu SET position = next_position() FROM orders WHERE orders.id = menu.id AND menu.id = 2
UPDATE menu SET position = (SELECT next_position()) FROM orders WHERE orders.id = menu.id AND menu.id > 3
MERGE INTO documents d USING (VALUES ('c')) s (kind) ON d.kind = s.kind WHEN NOT MATCHED THEN INSERT VALUES (next_number(), s.kind)
WITH n AS (SELECT next_number()) INSERT INTO documents SELECT next_number + id, 'd' FROM n, orders
SELECT * FROM menu ORDER BY 1
SELECT * FROM documents ORDER BY 1, 2

CREATE TABLE seats (number int PRIMARY KEY, taken boolean DEFAULT false)
CREATE TABLE tickets (buyer int PRIMARY KEY, seat int, place int)
sluice: SELECT create_distributed_table('seats', 'number'), create_distributed_table('tickets', 'buyer')
INSERT INTO seats SELECT generate_series(1, 22)
CREATE FUNCTION take_seat() RETURNS int LANGUAGE plpgsql AS $$ DECLARE seat int := (SELECT min(number) FROM seats WHERE NOT taken);
 BEGIN UPDATE seats SET taken = true WHERE number = seat; RETURN seat; END $$
CREATE FUNCTION next_place() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM tickets); END $$
INSERT INTO tickets VALUES (1, take_seat()), (2, take_seat()), (3, take_seat()), (4, take_seat()), (5, take_seat()), (6, take_seat())
INSERT INTO tickets SELECT unnest($1::int[]), take_seat() with {7,8,9,10,11,12}
refused: INSERT INTO tickets VALUES (31), (32), (33), (34) RETURNING take_seat()
refused: INSERT INTO tickets VALUES (1), (2), (3), (4) ON CONFLICT (buyer) DO UPDATE SET seat = take_seat()
refused: INSERT INTO tickets SELECT id, NULL, next_place() FROM orders ORDER BY id
ALTER TABLE tickets ALTER seat SET DEFAULT take_seat()
INSERT INTO tickets VALUES (13), (14), (15), (16), (17), (18)
ALTER TABLE tickets ALTER place SET DEFAULT next_place()
INSERT INTO tickets VALUES (19), (20), (21), (22), (23), (24)
SELECT * FROM tickets ORDER BY 1

-- Two logs share a sequence, of which one draws through a function.
CREATE SEQUENCE events
CREATE FUNCTION next_event() RETURNS bigint LANGUAGE sql AS $$ SELECT nextval('events') $$
CREATE TABLE audit (event bigint DEFAULT next_event(), id int)
CREATE TABLE outbox (event bigint DEFAULT nextval('events'), id int)
CREATE FUNCTION log() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit (id) VALUES (NEW.id); INSERT INTO outbox (id) VALUES (NEW.id); RETURN NULL; END $$
CREATE TRIGGER log AFTER INSERT ON orders FOR EACH ROW EXECUTE FUNCTION log()
INSERT INTO orders VALUES (21), (22), (23), (24)
SELECT id FROM (TABLE audit UNION ALL TABLE outbox) logs ORDER BY event
