-- Values whose output leaves something out arrive as they were stored, by every way that code has to the gateway and back.
CREATE TYPE search AS (q tsquery, pages xml[])
CREATE TABLE docs (id int PRIMARY KEY, doc xml, q tsquery, s search)
CREATE TABLE copies (how text, doc xml, q tsquery, s search)
sluice: SELECT create_distributed_table('docs', 'id')
CREATE VIEW seen AS SELECT how, doc::text, encode(tsquerysend(q), 'hex') AS q, ((s).pages)[1]::text, encode(tsquerysend((s).q), 'hex') AS sq FROM copies
CREATE FUNCTION post() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE v text := 'posted'; BEGIN INSERT INTO copies VALUES (v, NEW.doc, NEW.q, NEW.s); RETURN NULL; END $$
CREATE TRIGGER keep AFTER INSERT ON docs FOR EACH ROW EXECUTE FUNCTION post()
INSERT INTO docs VALUES (1, '<?xml version="1.0" encoding="UTF-8"?><a/>', 'a & (b & c)', ROW('a | (b | c)', ARRAY[E'\n<b/>'::xml])), (2, NULL, NULL, NULL), (3, E'\n<c/>', 'a', NULL)
CREATE FUNCTION ask() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE r record := OLD; d xml := OLD.doc; BEGIN
 INSERT INTO copies VALUES ('called', OLD.doc, OLD.q, OLD.s);
 INSERT INTO copies VALUES ('variables', d, r.q, r.s);
 EXECUTE 'INSERT INTO copies SELECT $2, ($1).doc, ($1).q, ($1).s' USING OLD, 'dynamic'::text; RETURN NULL; END $$
CREATE OR REPLACE TRIGGER keep AFTER UPDATE ON docs FOR EACH ROW EXECUTE FUNCTION ask()
CREATE FUNCTION gather() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO copies SELECT 'transition', doc, q, s FROM was; RETURN NULL; END $$
CREATE TRIGGER gather AFTER UPDATE ON docs REFERENCING OLD TABLE was EXECUTE FUNCTION gather()
UPDATE docs SET q = q
TABLE seen
DELETE FROM copies
DROP TRIGGER keep ON docs
DROP TRIGGER gather ON docs
CREATE FUNCTION fetch_all() RETURNS void LANGUAGE plpgsql AS $$ DECLARE r record; n int := 0; BEGIN
 FOR r IN SELECT * FROM docs ORDER BY id DESC LOOP n := n + 1; INSERT INTO copies VALUES ('loop ' || n, r.doc, r.q, r.s); END LOOP;
 SELECT doc, q, s INTO r FROM docs ORDER BY id LIMIT 1 FOR UPDATE; INSERT INTO copies VALUES ('locked', r.doc, r.q, r.s);
 SELECT * INTO r FROM docs WHERE id < 2 FOR UPDATE; INSERT INTO copies VALUES ('locked star', r.doc, r.q, r.s);
 UPDATE docs SET q = q WHERE id < 2 RETURNING doc, q, s INTO r; INSERT INTO copies VALUES ('returned', r.doc, r.q, r.s);
 WITH k AS (SELECT 2 AS k) DELETE FROM docs WHERE id < (TABLE k) RETURNING * INTO r; INSERT INTO copies VALUES ('returned star', r.doc, r.q, r.s); END $$
SELECT fetch_all()
TABLE seen
