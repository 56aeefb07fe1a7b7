-- A locking query skips the rows that its own code has written since it began.
CREATE TABLE bills (id int PRIMARY KEY, account int, paid boolean)
sluice: SELECT create_distributed_table('bills', 'id')
INSERT INTO bills SELECT g, g / 2, false FROM generate_series(1, 90) g
CREATE FUNCTION by_cursor(OUT payouts int) LANGUAGE plpgsql AS $$ DECLARE c CURSOR FOR SELECT account FROM bills ORDER BY id FOR UPDATE; BEGIN payouts := 0;
 FOR r IN c LOOP payouts := payouts + 1; UPDATE bills SET paid = true WHERE account = r.account; END LOOP; END $$
SELECT by_cursor()
CREATE FUNCTION by_fetch(OUT payouts int) LANGUAGE plpgsql AS $$ DECLARE c refcursor; a int; BEGIN payouts := 0; UPDATE bills SET paid = false;
 OPEN c FOR SELECT account FROM bills WHERE account < 5 ORDER BY account FOR NO KEY UPDATE;
 LOOP FETCH c INTO a; EXIT WHEN NOT FOUND; payouts := payouts + 1; UPDATE bills SET paid = true WHERE account = a; END LOOP; END $$
SELECT by_fetch()
CREATE PROCEDURE by_loop(INOUT payouts int) LANGUAGE plpgsql AS $$ DECLARE a int; BEGIN
 FOR a IN SELECT account FROM bills WHERE id < 30 ORDER BY id FOR UPDATE LOOP payouts := payouts + 1; UPDATE bills SET paid = true WHERE account / 4 = a / 4; END LOOP; END $$
lone: CALL by_loop(0)
BEGIN ISOLATION LEVEL READ COMMITTED
CALL by_loop(0)
SELECT by_fetch()
COMMIT
