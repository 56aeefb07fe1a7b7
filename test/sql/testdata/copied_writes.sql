-- COPY of a write is that write.
CREATE TABLE copied_shops (k int)
sluice: SELECT create_distributed_table('copied_shops', 'k')
INSERT INTO copied_shops SELECT generate_series(1, 20)
CREATE TABLE copied_fees (name text PRIMARY KEY, cents int)
sluice: SELECT create_reference_table('copied_fees')
COPY (INSERT INTO copied_fees VALUES ('card', 1), ('cash', 2) RETURNING *) TO STDOUT (FORMAT csv, HEADER)
COPY (UPDATE copied_fees SET cents = 5 WHERE name = 'card' RETURNING name) TO STDOUT
COPY (DELETE FROM copied_fees WHERE name = 'cash' RETURNING cents) TO STDOUT (FORMAT binary)
BEGIN ISOLATION LEVEL READ COMMITTED
COPY (INSERT INTO copied_fees VALUES ('wire', 7) RETURNING name) TO STDOUT
COMMIT
COPY (WITH w AS (INSERT INTO copied_fees VALUES ('post', 8) RETURNING name) TABLE w) TO STDOUT
SELECT k, name, cents FROM copied_shops, copied_fees

CREATE TABLE copied_bills (k int, n int GENERATED ALWAYS AS IDENTITY)
sluice: SELECT create_distributed_table('copied_bills', 'k')
COPY (INSERT INTO copied_bills (k) VALUES (1), (2), (3), (4), (5) RETURNING *) TO STDOUT
error: COPY (INSERT INTO copied_bills VALUES (2, 1) RETURNING n) TO STDOUT
error: COPY (INSERT INTO copied_bills VALUES (3, 1) RETURNING n) TO STDOUT
error: COPY (UPDATE copied_bills SET n = 1 WHERE k = 2 RETURNING n) TO STDOUT
error: COPY (UPDATE copied_bills SET n = 1 WHERE k = 3 RETURNING n) TO STDOUT
COPY (INSERT INTO copied_bills OVERRIDING SYSTEM VALUE VALUES (2, 9) RETURNING n) TO STDOUT
TABLE copied_bills
DROP TABLE copied_bills
