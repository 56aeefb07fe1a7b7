-- A refused deletion names its key, although a cascade beside it has left deferred triggers that call.
CREATE TABLE log (id int)
CREATE TABLE sellers (id int PRIMARY KEY, name text)
CREATE TABLE follows (id int PRIMARY KEY, seller int REFERENCES sellers ON DELETE CASCADE)
CREATE TABLE sales (id int PRIMARY KEY, seller int REFERENCES sellers)
sluice: SELECT create_distributed_table('log', 'id'), create_distributed_table('sellers', 'id'), create_distributed_table('follows', 'id'), create_distributed_table('sales', 'id')
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (OLD.id + 1); RETURN NULL; END'
CREATE CONSTRAINT TRIGGER note AFTER DELETE ON follows INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()
INSERT INTO sellers SELECT g, 'n' || g FROM generate_series(1, 9) g
INSERT INTO follows SELECT g, g % 9 + 1 FROM generate_series(1, 36) g
INSERT INTO sales SELECT g, g % 8 + 1 FROM generate_series(1, 32) g
error: DELETE FROM sellers WHERE name = 'n1'
error: DELETE FROM sellers WHERE name = 'n2'
error: DELETE FROM sellers WHERE name = 'n3'
error: DELETE FROM sellers WHERE name = 'n4'
error: DELETE FROM sellers WHERE name = 'n5'
error: DELETE FROM sellers WHERE name = 'n6'
error: DELETE FROM sellers WHERE id = 7
error: DELETE FROM sellers WHERE id = 8
DELETE FROM sellers WHERE name = 'n9'
TABLE log
