-- Whether a name in code is a variable or a column goes by the table that the search path finds.
CREATE SCHEMA namesakes_archive
CREATE SCHEMA namesakes_code
CREATE SCHEMA namesakes_shop
CREATE TABLE namesakes_archive.accounts (id int PRIMARY KEY, amount int)
CREATE TABLE namesakes_shop.accounts (id int PRIMARY KEY, balance int)
sluice: SELECT create_distributed_table('namesakes_archive.accounts', 'id'), create_distributed_table('namesakes_shop.accounts', 'id')
INSERT INTO namesakes_archive.accounts SELECT g, g FROM generate_series(1, 8) g
INSERT INTO namesakes_shop.accounts SELECT g, 100 * g FROM generate_series(1, 8) g
SET search_path = namesakes_shop, namesakes_code
CREATE FUNCTION namesakes_code.pay(a int, b int, amount int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN UPDATE accounts SET balance = balance - amount WHERE id = a; UPDATE accounts SET balance = balance + amount WHERE id = b; END $$
CREATE FUNCTION namesakes_code.richer(balance int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM accounts WHERE balance > $1'
CREATE FUNCTION namesakes_code.listed(balance int) RETURNS SETOF int LANGUAGE sql AS 'SELECT balance FROM accounts GROUP BY balance'
CREATE FUNCTION namesakes_code.purge(balance int) RETURNS void LANGUAGE sql AS 'DELETE FROM accounts WHERE balance <= $1'
CREATE FUNCTION namesakes_code.above(amount int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM accounts WHERE id > "amount"); END $$
CREATE FUNCTION namesakes_code.above_mine(amount int) RETURNS bigint LANGUAGE plpgsql AS $$ #variable_conflict use_variable BEGIN RETURN (SELECT count(*) FROM accounts WHERE id > amount); END $$
SELECT pay(1, 2, 5)
SELECT richer(450), above(3), above_mine(3)
SELECT * FROM listed(1)
SELECT purge(100)
TABLE accounts
SET search_path = namesakes_archive, namesakes_code
SELECT richer(450), above_mine(3)
SELECT * FROM listed(1)
error: SELECT above(3)
SELECT purge(100)
TABLE accounts
DROP FUNCTION pay, richer, listed, purge, above, above_mine
DROP TABLE namesakes_archive.accounts, namesakes_shop.accounts
RESET search_path
