CREATE TABLE person (id serial PRIMARY KEY, team int, mail varchar(20) UNIQUE, boss int REFERENCES person)
CREATE TABLE sale (id serial PRIMARY KEY, person int REFERENCES person ON DELETE CASCADE, mail varchar(20) REFERENCES person (mail), n int)
CREATE TABLE line (id int PRIMARY KEY, sale int REFERENCES sale DEFERRABLE INITIALLY DEFERRED)
CREATE TABLE remark (person int REFERENCES person)
CREATE UNIQUE INDEX ON sale ((id % 1000)) WHERE n > 0
sluice: SELECT create_distributed_table('person', 'team'), create_distributed_table('sale', 'person'), create_distributed_table('line', 'sale')
INSERT INTO person (id, team, mail, boss) SELECT g, g % 5, 'm' || g, nullif(g / 2, 0) FROM generate_series(1, 12) g
INSERT INTO sale SELECT g, g % 12 + 1, 'm' || g % 6 + 1, 1 FROM generate_series(1, 30) g
INSERT INTO line SELECT g, g FROM generate_series(1, 20) g
INSERT INTO remark SELECT generate_series(1, 6)

-- Widening keeps the keys at both ends, and the entries.
ALTER TABLE line ALTER sale TYPE bigint
ALTER TABLE sale ALTER id TYPE bigint USING id::bigint
INSERT INTO sale VALUES (5000000000, 1)
INSERT INTO line VALUES (21, 5000000000)
error: INSERT INTO line VALUES (22, 5000000001)
error: INSERT INTO line VALUES (1, 2)
error: INSERT INTO sale VALUES (7, 3)
error: INSERT INTO sale VALUES (1007, 3, NULL, 1)
error: DELETE FROM sale WHERE id = 7
SELECT person FROM sale WHERE id = 29
DELETE FROM sale WHERE id = 29
INSERT INTO sale VALUES (29, 1, NULL, 1)
BEGIN
SELECT count(*) FROM person
ALTER TABLE person ALTER id TYPE bigint, ALTER boss TYPE bigint, ALTER team TYPE bigint
ALTER TABLE person ALTER mail TYPE text
INSERT INTO person VALUES (6000000000, 7000000000, 'new', 3)
COMMIT
error: INSERT INTO person VALUES (20, 1, 'm3')
error: INSERT INTO person VALUES (3, 1)
error: INSERT INTO person VALUES (20, 1, 'm20', 99)
error: INSERT INTO remark VALUES (99)
error: ALTER TABLE sale ALTER id TYPE int
BEGIN
ALTER TABLE sale ALTER person TYPE smallint
ROLLBACK
error: INSERT INTO sale VALUES (8, 4)
DELETE FROM person WHERE id = 6000000000

-- Values that change are checked.
error: ALTER TABLE line ALTER sale TYPE numeric
error: ALTER TABLE sale ALTER mail TYPE text USING CASE id WHEN 3 THEN 'nobody' ELSE mail END
ALTER TABLE sale ALTER mail TYPE text USING 'm' || id % 3 + 1
error: ALTER TABLE remark ALTER person TYPE bigint USING CASE person WHEN 2 THEN 99 ELSE person END
ALTER TABLE person ALTER mail TYPE text USING CASE WHEN id > 3 THEN upper(mail) ELSE mail END
INSERT INTO person VALUES (20, 1, 'm4')
error: INSERT INTO person VALUES (21, 2, 'M5')
ALTER TABLE sale ALTER mail TYPE varchar(5), DROP CONSTRAINT sale_mail_fkey, ADD CONSTRAINT sale_mail_fkey FOREIGN KEY (mail) REFERENCES person (mail) NOT VALID
ALTER TABLE sale ALTER mail TYPE text

-- A new column with a default.
ALTER TABLE line ADD seller int NOT NULL DEFAULT 1 REFERENCES person DEFERRABLE, ADD note text DEFAULT ''
error: ALTER TABLE line ADD buyer int CONSTRAINT by_buyer REFERENCES person DEFAULT 99
error: UPDATE line SET seller = 99 WHERE id = 2
ALTER TABLE line ADD packer int DEFAULT 2, ADD FOREIGN KEY (packer) REFERENCES person ON DELETE SET NULL
ALTER TABLE line ADD helper int GENERATED ALWAYS AS (id % 3 + 1) STORED REFERENCES person INITIALLY DEFERRED CHECK (helper > 0)

-- In a block.
DO $$BEGIN ALTER TABLE sale ADD CONSTRAINT by_n FOREIGN KEY (n) REFERENCES person (id); EXCEPTION WHEN duplicate_object THEN NULL; END$$
DO $$BEGIN ALTER TABLE sale ADD CONSTRAINT by_n FOREIGN KEY (n) REFERENCES person (id); EXCEPTION WHEN duplicate_object THEN NULL; END$$
error: UPDATE sale SET n = 99 WHERE id = 3
ALTER TABLE sale DROP CONSTRAINT by_n
UPDATE sale SET n = 99 WHERE id = 3
error: DO $$BEGIN IF NOT EXISTS (SELECT FROM pg_constraint WHERE conname = 'by_n') THEN ALTER TABLE sale ADD FOREIGN KEY (n) REFERENCES person; END IF; END$$
refused: DO $$BEGIN ALTER TABLE sale ADD FOREIGN KEY (n) REFERENCES person; EXCEPTION WHEN OTHERS THEN NULL; END$$
DO $$BEGIN ALTER TABLE line ADD FOREIGN KEY (id) REFERENCES sale NOT VALID; END$$
DO $$BEGIN ALTER TABLE sale ADD CONSTRAINT again FOREIGN KEY (mail) REFERENCES person (mail); EXCEPTION WHEN OTHERS THEN NULL; END$$
DO $$BEGIN IF false THEN ALTER TABLE sale ADD FOREIGN KEY (n) REFERENCES person; END IF; ALTER TABLE line ADD checker int DEFAULT 3 REFERENCES person; END$$
SELECT conname, convalidated, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = current_schema()::regnamespace AND contype = 'f'

DROP SCHEMA crossing_migrations CASCADE
