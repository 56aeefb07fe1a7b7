-- Outside a transaction block, the loops of DO and CALL fetch no rows ahead. None of these queries is a call.
CREATE TABLE jobs AS SELECT generate_series(1, 100) AS id
CREATE TABLE log (id int)
CREATE TABLE far (k int)
sluice: SELECT create_distributed_table('far', 'k')
CREATE FUNCTION logged(x int) RETURNS int LANGUAGE sql AS 'INSERT INTO log VALUES (x) RETURNING id'
CREATE FUNCTION ran() RETURNS bigint LANGUAGE sql AS 'WITH gone AS (DELETE FROM log RETURNING id) SELECT count(*) FROM gone'
CREATE PROCEDURE work(most int, INOUT job int DEFAULT 0) LANGUAGE plpgsql AS $$ BEGIN FOR job IN SELECT logged(id) FROM jobs LOOP EXIT WHEN job = most; END LOOP; END $$
SELECT prosrc FROM pg_proc WHERE oid = 'work'::regproc
lone: DO $$ DECLARE job int; BEGIN FOR job IN SELECT logged(id) FROM jobs LOOP EXIT WHEN job = 3; END LOOP; END $$
SELECT ran()
lone: CALL work(3)
SELECT ran()
lone: CALL work($1) with 12
SELECT ran()
lone: CALL work(0)
SELECT ran()
lone: DO $$ DECLARE job int; BEGIN CALL work(4, job); END $$
SELECT ran()

-- They do wherever the code could not commit.
BEGIN
CALL work(3)
SELECT ran()
DO $$ DECLARE job int; BEGIN FOR job IN SELECT logged(id) FROM jobs LOOP EXIT WHEN job = 11; END LOOP; END $$
SELECT ran()
COMMIT
lone: CALL work(3); SELECT ran()
CREATE FUNCTION caller() RETURNS int LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN CALL work(3, job); RETURN job; END $$
SELECT caller()
SELECT ran()
lone: DO $$ BEGIN PERFORM caller(); END $$
SELECT ran()
ALTER PROCEDURE work SET work_mem = '5MB'
lone: CALL work(3)
SELECT ran()
ALTER PROCEDURE work RESET ALL SECURITY DEFINER
lone: CALL work(3)
SELECT ran()

-- Such a loop keeps its meaning, and however it ends it leaves no cursor open.
CREATE PROCEDURE shapes(INOUT said text DEFAULT '') LANGUAGE plpgsql AS $$ DECLARE r record; a int NOT NULL := 0; b date; j jobs; BEGIN
  PERFORM WHERE false;
  FOR a, b IN SELECT logged(id), '2020-01-0' || id FROM jobs WHERE id < 3 LOOP said := concat(said, FOUND); EXIT WHEN a = 0; END LOOP;
  said := concat(said, FOUND, a, b);
  FOR j IN SELECT logged(id) FROM jobs WHERE id < 0 LOOP EXIT; END LOOP;
  said := concat(said, FOUND, j);
  <<rows>> FOR r IN SELECT logged(id) AS n FROM jobs LOOP
    FOR j IN SELECT logged(id) FROM jobs LOOP
      said := concat(said, ' ', r.n, j.id);
      BEGIN a := 1 / (j.id - 1); EXCEPTION WHEN division_by_zero THEN CONTINUE; END;
      EXIT rows WHEN CASE WHEN r.n = 3 THEN true END;
      IF j.id = 3 THEN CONTINUE rows; END IF;
    END LOOP;
  END LOOP rows;
  FOR r IN SELECT logged(id) FROM jobs LOOP RETURN; END LOOP; END $$
lone: CALL shapes()
SELECT ran()
BEGIN
CALL shapes()
SELECT ran()
TRUNCATE jobs
ROLLBACK
CREATE PROCEDURE counts(INOUT said text DEFAULT '') LANGUAGE plpgsql AS $$ DECLARE r record; a int; b int; n int; BEGIN
  UPDATE jobs SET id = id WHERE id <= 5;
  FOR r IN SELECT logged(id) FROM jobs LOOP GET DIAGNOSTICS n = ROW_COUNT; said := concat(said, ' ', n, FOUND); EXIT WHEN r.logged = 2; END LOOP;
  GET DIAGNOSTICS n = ROW_COUNT; said := concat(said, ' ', n, FOUND);
  FOR a, b IN SELECT logged(id), 1 FROM jobs WHERE id < 0 LOOP EXIT; END LOOP;
  GET DIAGNOSTICS n = ROW_COUNT; said := concat(said, ' ', n, FOUND, a);
  <<once>> LOOP FOR a IN SELECT logged(id) FROM jobs LOOP said := concat(said, FOUND); PERFORM FROM jobs WHERE id < 4; EXIT once WHEN a = 2; END LOOP; END LOOP;
  GET DIAGNOSTICS n = ROW_COUNT; said := concat(said, ' ', n, FOUND, a); END $$
lone: CALL counts()
lone: DO $$ DECLARE n int; BEGIN PERFORM FROM jobs LIMIT 5; FOR n IN SELECT logged(id) FROM jobs LOOP EXIT; END LOOP; GET DIAGNOSTICS n = ROW_COUNT; ASSERT n = 5; END $$
SELECT ran()
CREATE SEQUENCE numbers
lone: DO $$ DECLARE n int; BEGIN FOR n IN SELECT nextval('numbers') FROM jobs LOOP EXIT; END LOOP; END $$
SELECT nextval('numbers')

-- A declared cursor never fetches ahead, even if its code calls for something else.
CREATE FUNCTION declared() RETURNS int LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT logged(id) AS n FROM jobs; BEGIN
  PERFORM FROM far; FOR r IN c LOOP IF r.n = 2 THEN RETURN r.n; END IF; END LOOP; END $$
SELECT declared()
SELECT ran()
BEGIN
DO $$ DECLARE c CURSOR FOR SELECT logged(id) FROM jobs; BEGIN PERFORM FROM far; FOR r IN c LOOP EXIT; END LOOP; END $$
SELECT ran()
COMMIT

-- Code with DDL is no different. It may use only plain tables, so no other script may place one of these names.
CREATE TABLE lone_jobs AS SELECT generate_series(1, 100) AS id
CREATE FUNCTION lone_take(job int) RETURNS int LANGUAGE sql AS 'DELETE FROM lone_jobs WHERE id = job RETURNING id'
lone: DO $$ DECLARE job int; BEGIN CREATE TABLE IF NOT EXISTS lone_done (id int); FOR job IN SELECT lone_take(id) FROM lone_jobs LOOP INSERT INTO lone_done VALUES (job); EXIT WHEN job = 3; END LOOP; END $$
SELECT count(*) FROM lone_jobs
CREATE PROCEDURE migrate() LANGUAGE plpgsql AS $$ DECLARE job int; BEGIN FOR job IN SELECT lone_take(id) FROM lone_jobs LOOP EXECUTE format('CREATE TABLE made_%s (id int)', job); EXIT WHEN job = 5; END LOOP; ALTER TABLE lone_jobs ADD note text; END $$
lone: CALL migrate()
SELECT count(*) FROM lone_jobs
TABLE made_5
DROP SCHEMA lone_loops CASCADE
