-- Statements whose plain plans would gather more than the limit.
CREATE TABLE sale (k int, buyer text, region int, price int)
sluice: SELECT create_distributed_table('sale', 'k')
INSERT INTO sale SELECT g, g % 900, g % 3, g FROM generate_series(1, 1500) g
UPDATE sale SET buyer = rpad(buyer, 80000, '.')
SELECT count(DISTINCT buyer), sum(price), avg(price) FROM sale
SELECT left(buyer, 4), sum(price), count(*) FROM sale GROUP BY buyer ORDER BY 2 DESC LIMIT 3 OFFSET 1
SELECT region, count(DISTINCT buyer), max(price) FROM sale GROUP BY region ORDER BY region
BEGIN ISOLATION LEVEL READ COMMITTED
DELETE FROM sale WHERE k < 9
SELECT count(*) FROM (SELECT min(price) FROM sale GROUP BY buyer, region HAVING count(*) > 1) s
COMMIT

-- A few rows are found without a key, and joined with a large table.
CREATE TABLE visit (k int, id int, sale int, note text)
sluice: SELECT create_distributed_table('visit', 'k')
INSERT INTO visit SELECT g, g, g % 1500, 'seen' FROM generate_series(1, 40000) g
SELECT v.k, md5(buyer) FROM visit v LEFT JOIN sale s ON s.k = v.sale AND s.price = v.id WHERE v.id = 77
SELECT md5(buyer) FROM visit v JOIN visit w USING (k) JOIN sale s ON s.k = v.sale WHERE v.id BETWEEN $1 AND $2 with 100|103
SELECT v.k, md5(buyer) FROM (SELECT * FROM visit WHERE id = 77 LIMIT 1) v LEFT JOIN sale s ON s.k = v.sale AND s.price = v.id
SELECT v.id, md5(buyer) FROM (SELECT id, sale FROM visit ORDER BY id DESC LIMIT 3 OFFSET 2) v LEFT JOIN sale s ON s.k = v.sale
SELECT a, md5(buyer) FROM sale s RIGHT JOIN (SELECT sale, k FROM visit ORDER BY id LIMIT $1) v (a, b) ON s.k = a AND s.price = b with 4
SELECT count(*), count(v.sale) FROM (SELECT sale FROM visit ORDER BY id LIMIT 2) v FULL JOIN sale s ON s.k = v.sale
SELECT v.next, s.price FROM (SELECT sale + 1 AS next FROM visit ORDER BY id LIMIT 2) v LEFT JOIN sale s ON s.k = v.next
-- Here the rows are not few.
SELECT count(s.price), sum(s.price) FROM visit v LEFT JOIN sale s ON s.k = v.sale WHERE note = 'seen'
BEGIN ISOLATION LEVEL READ COMMITTED
UPDATE visit SET sale = 20 WHERE k < 9
SELECT count(s.price), sum(s.price) FROM visit v LEFT JOIN sale s ON s.k = v.sale WHERE note = 'seen'
COMMIT
