-- OLD and NEW in RETURNING are the written row from PostgreSQL 18 on. Before that they are a trigger's rows, or an error.
CREATE TABLE accounts (id int PRIMARY KEY, amount numeric(8, 2), total int)
CREATE TABLE payments (id int PRIMARY KEY, account int, amount int, seen text)
sluice: SELECT create_distributed_table('accounts', 'id'), create_distributed_table('payments', 'id')
INSERT INTO accounts SELECT g, 1000 + g, g FROM generate_series(1, 8) g
CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ #variable_conflict use_column
  BEGIN UPDATE accounts SET amount = accounts.amount + NEW.amount WHERE id = NEW.account
  RETURNING concat(new.amount, ' ', new.account, ' ', (SELECT new.id), ' ', to_jsonb(new), ' ', old.amount) INTO NEW.seen; RETURN NEW; END $$
CREATE TRIGGER book BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION book()
undone: INSERT INTO payments SELECT g, 9 - g, 25 FROM generate_series(1, 8) g RETURNING seen
CREATE OR REPLACE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$ #variable_conflict use_variable
  BEGIN UPDATE accounts a SET total = 0 WHERE a.id = NEW.account RETURNING concat(new.amount, ' ', new.account) INTO NEW.seen; RETURN NEW; END $$
undone: INSERT INTO payments VALUES (1, 7, 25) RETURNING seen
CREATE OR REPLACE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN UPDATE accounts a SET total = 0 WHERE a.id = NEW.account RETURNING new.amount INTO NEW.seen; RETURN NEW; END $$
undone: INSERT INTO payments VALUES (1, 7, 25) RETURNING seen
CREATE OR REPLACE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
  BEGIN UPDATE accounts a SET total = 0 WHERE a.id = NEW.account RETURNING concat(old.total, new.total, new.account) INTO NEW.seen; RETURN NEW; END $$
undone: INSERT INTO payments VALUES (1, 7, 25) RETURNING seen

-- Such a column is not the key of the trigger's row.
CREATE TABLE links (k int PRIMARY KEY, id int)
sluice: SELECT create_distributed_table('links', 'k')
INSERT INTO links SELECT g, 9 - g FROM generate_series(1, 8) g
CREATE FUNCTION follow() RETURNS trigger LANGUAGE plpgsql AS $$ #variable_conflict use_column
  DECLARE far int; BEGIN UPDATE links SET id = id WHERE k = NEW.id RETURNING new.id INTO far;
  UPDATE accounts SET total = total + 100 WHERE id = far; RETURN NULL; END $$
DROP TRIGGER book ON payments
CREATE TRIGGER follow AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION follow()
INSERT INTO payments SELECT generate_series(1, 4)
TABLE accounts

CREATE FUNCTION result_of(statement text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
  EXECUTE statement INTO r; RETURN to_jsonb(r); EXCEPTION WHEN undefined_table OR undefined_column OR syntax_error THEN RETURN SQLSTATE; END $$
SELECT result_of('UPDATE accounts SET amount = amount - 1 WHERE total = 2 OR total = 102 RETURNING old.amount AS was, new.amount, id')
SELECT result_of('UPDATE accounts a SET total = 1 FROM links l WHERE l.k = a.id AND a.id = 3 RETURNING old, new.*, l.k')
SELECT result_of('UPDATE accounts a SET total = 2 FROM links old WHERE old.k = a.id AND a.id = 4 RETURNING old.k, new.total')
SELECT result_of('INSERT INTO accounts VALUES (5, 1) ON CONFLICT (id) DO UPDATE SET amount = 2 RETURNING old.amount, (SELECT new.amount) AS now')
SELECT result_of('WITH gone AS (DELETE FROM accounts WHERE id > 5 RETURNING old.amount, new.id) SELECT sum(amount), count(id) FROM gone')
undone: DO $$ DECLARE had int; BEGIN UPDATE accounts SET total = 7 WHERE amount = 1001 RETURNING old.id INTO had; ASSERT had = 1; END $$
DROP SCHEMA returning_rows CASCADE
