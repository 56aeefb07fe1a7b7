-- A cascade comes before the parent's AFTER triggers, and so spares the children that they insert.
CREATE TABLE carts (id int PRIMARY KEY)
CREATE TABLE picks (shop int, cart int REFERENCES carts ON DELETE CASCADE)
sluice: SELECT create_distributed_table('carts', 'id'), create_distributed_table('picks', 'shop')
INSERT INTO carts SELECT generate_series(1, 12)
INSERT INTO picks SELECT g + 20, g FROM generate_series(1, 12) g
CREATE FUNCTION renew() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO carts VALUES (OLD.id); INSERT INTO picks VALUES (OLD.id + 50, OLD.id); RETURN NULL; END $$
CREATE TRIGGER renew AFTER DELETE ON carts FOR EACH ROW EXECUTE FUNCTION renew()
DELETE FROM carts WHERE id = 1
DELETE FROM carts WHERE id BETWEEN 2 AND 6
TABLE picks
CREATE OR REPLACE FUNCTION renew() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO carts VALUES (OLD.id); INSERT INTO picks VALUES (OLD.id, OLD.id); RETURN NULL; END $$
DELETE FROM carts WHERE id = 7
DELETE FROM carts WHERE id > 7
TABLE picks
CREATE TABLE lists (id int PRIMARY KEY)
CREATE TABLE wishes (shop int, list int REFERENCES lists ON DELETE CASCADE)
sluice: SELECT create_distributed_table('wishes', 'shop')
INSERT INTO lists VALUES (1), (2)
INSERT INTO wishes VALUES (5, 1), (6, 2)
CREATE FUNCTION relist() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO lists VALUES (OLD.id); INSERT INTO wishes VALUES (9, OLD.id); RETURN NULL; END $$
CREATE TRIGGER relist AFTER DELETE ON lists FOR EACH ROW EXECUTE FUNCTION relist()
DELETE FROM lists
TABLE wishes
