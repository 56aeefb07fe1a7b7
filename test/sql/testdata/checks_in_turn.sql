-- A check keeps its place among the actions, however many rows come before it.
CREATE TABLE users (id int PRIMARY KEY)
CREATE TABLE orders (id int, buyer int REFERENCES users ON DELETE CASCADE, seller int REFERENCES users ON DELETE RESTRICT)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('orders', 'id')
INSERT INTO users SELECT generate_series(1, 50)
INSERT INTO orders SELECT g, g, g + 1 FROM generate_series(1, 40) g
INSERT INTO orders VALUES (1000, 50, 49)
error: DELETE FROM users
DELETE FROM orders WHERE id = 1000
DELETE FROM users
SELECT count(*) FROM orders

-- So it does if the keys name different columns of the parent.
CREATE TABLE people (id int PRIMARY KEY, email text UNIQUE, phone text UNIQUE)
CREATE TABLE trades (id int, buyer int REFERENCES people ON DELETE CASCADE, seller text REFERENCES people (email) ON DELETE RESTRICT, agent text REFERENCES people (phone))
sluice: SELECT create_distributed_table('people', 'id'), create_distributed_table('trades', 'id')
INSERT INTO people SELECT g, 100 - g, 200 - g FROM generate_series(1, 12) g
INSERT INTO trades SELECT g, g, 100 - g - g % 2, 200 - g - g % 2 FROM generate_series(1, 12) g
undone: DELETE FROM people
INSERT INTO trades VALUES (20, 8, 93, NULL)
error: DELETE FROM people
UPDATE trades SET seller = NULL, agent = 193 WHERE id = 20
error: DELETE FROM people

CREATE TABLE members (tenant int, id int, PRIMARY KEY (tenant, id))
CREATE TABLE deals (id int, tenant int, buyer int, seller int,
 FOREIGN KEY (tenant, buyer) REFERENCES members ON UPDATE CASCADE, FOREIGN KEY (tenant, seller) REFERENCES members ON UPDATE RESTRICT)
sluice: SELECT create_distributed_table('members', 'id'), create_distributed_table('deals', 'id')
INSERT INTO members VALUES (1, 1), (1, 2)
INSERT INTO deals VALUES (7, 1, 2, 1)
error: UPDATE members SET tenant = 2
UPDATE deals SET buyer = 1, seller = 2
UPDATE members SET tenant = 2
TABLE deals
-- Each parent takes the values of the one before it, whose children must not follow twice.
TRUNCATE members, deals
INSERT INTO members VALUES (3, 1), (2, 1), (1, 1), (3, 2), (2, 2), (1, 2)
INSERT INTO deals SELECT g, g, 1, NULL FROM generate_series(1, 3) g
INSERT INTO deals VALUES (4, 3, 1, 2)
UPDATE deals SET seller = NULL
UPDATE members SET tenant = tenant + 1
SELECT * FROM deals ORDER BY id

-- A cascade cannot swap its children's unique values.
CREATE TABLE seats (hall int, place int, PRIMARY KEY (hall, place))
CREATE TABLE tickets (id int PRIMARY KEY, hall int, place int UNIQUE, FOREIGN KEY (hall, place) REFERENCES seats ON UPDATE CASCADE)
sluice: SELECT create_distributed_table('seats', 'hall'), create_distributed_table('tickets', 'id')
INSERT INTO seats VALUES (1, 1), (2, 2)
INSERT INTO tickets VALUES (1, 1, 1), (2, 2, 2)
error: UPDATE seats SET place = 3 - place
UPDATE seats SET place = place - 1
SELECT * FROM tickets ORDER BY id

-- Where that order cannot be kept, the write or its trigger is refused.
CREATE TABLE parents (k int, id int PRIMARY KEY, UNIQUE (k, id))
CREATE TABLE children (k int, parent int REFERENCES parents, FOREIGN KEY (k, parent) REFERENCES parents (k, id) ON DELETE SET NULL (parent))
sluice: SELECT create_distributed_table('parents', 'k'), create_distributed_table('children', 'k')
INSERT INTO parents VALUES (1, 1)
INSERT INTO children VALUES (1, 1)
refused: DELETE FROM parents
ALTER TABLE children DROP CONSTRAINT children_parent_fkey, ADD FOREIGN KEY (parent) REFERENCES parents
DELETE FROM parents
TABLE children

CREATE TABLE owners (id int PRIMARY KEY)
CREATE TABLE events (id int PRIMARY KEY REFERENCES owners ON DELETE CASCADE)
CREATE TABLE halls (id int PRIMARY KEY REFERENCES events ON DELETE CASCADE)
CREATE TABLE offers (id int PRIMARY KEY, seller int REFERENCES owners ON DELETE CASCADE)
CREATE TABLE places (id int CONSTRAINT offered REFERENCES offers DEFERRABLE REFERENCES halls ON DELETE CASCADE)
sluice: SELECT create_distributed_table(name, 'id') FROM unnest('{owners, events, halls, offers, places}'::regclass[]) name
INSERT INTO owners VALUES (1); INSERT INTO events VALUES (1); INSERT INTO halls VALUES (1); INSERT INTO offers VALUES (1, 1); INSERT INTO places VALUES (1)
refused: DELETE FROM owners
error: DELETE FROM offers
ALTER TABLE places ALTER CONSTRAINT offered INITIALLY DEFERRED
DELETE FROM owners
TABLE places

CREATE TABLE carts (id int PRIMARY KEY)
CREATE TABLE picks (shop int, cart int REFERENCES carts ON DELETE CASCADE)
sluice: SELECT create_distributed_table('carts', 'id'), create_distributed_table('picks', 'shop')
CREATE FUNCTION renew() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO carts VALUES (OLD.id); INSERT INTO picks VALUES (OLD.id, OLD.id); RETURN NULL; END $$
sluice: SELECT create_distributed_function('renew()')
refused: CREATE TRIGGER renew AFTER DELETE ON carts FOR EACH ROW EXECUTE FUNCTION renew()

CREATE TABLE logins (id int, email text UNIQUE INITIALLY DEFERRED, seen int)
CREATE TABLE cleanups (id int)
sluice: SELECT create_distributed_table('logins', 'id'), create_distributed_table('cleanups', 'id')
CREATE FUNCTION clean() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM logins WHERE id = NEW.id - 1; RETURN NULL; END'
refused: CREATE CONSTRAINT TRIGGER clean AFTER INSERT ON cleanups INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION clean()
CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE logins SET seen = 1 WHERE id = NEW.id - 1; RETURN NULL; END'
CREATE CONSTRAINT TRIGGER count_visit AFTER INSERT ON cleanups INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_visit()
lone: INSERT INTO logins VALUES (1, 'ada'); INSERT INTO cleanups VALUES (2)
TABLE logins
-- One write's cascade must not take a child from the check of a write that PostgreSQL runs first.
CREATE TABLE goods (id int PRIMARY KEY, price int)
CREATE TABLE baskets (id int PRIMARY KEY)
CREATE TABLE basket_lines (basket int REFERENCES baskets ON DELETE CASCADE, good int REFERENCES goods)
sluice: SELECT create_distributed_table('baskets', 'id'), create_distributed_table('basket_lines', 'basket')
INSERT INTO goods SELECT generate_series(1, 9)
INSERT INTO baskets SELECT generate_series(1, 9)
INSERT INTO basket_lines SELECT g, g FROM generate_series(1, 9) g
refused: WITH emptied AS (DELETE FROM baskets WHERE id = 1) DELETE FROM goods WHERE id = 1
refused: WITH emptied AS (DELETE FROM baskets WHERE id = 2) UPDATE goods SET id = 20 WHERE id = 2
WITH emptied AS (DELETE FROM baskets WHERE id = 3) UPDATE goods SET price = 20 WHERE id = 3
WITH emptied AS (DELETE FROM baskets WHERE id = 4 RETURNING id) DELETE FROM goods WHERE id IN (TABLE emptied)
WITH gone AS (DELETE FROM goods WHERE id = 5) DELETE FROM baskets WHERE id = 5
error: WITH gone AS (DELETE FROM goods WHERE id = 6) DELETE FROM baskets WHERE id = 7
SELECT * FROM basket_lines
