package differential

import (
	"fmt"
	"strings"
	"testing"
)

// A third of the sales are of listing 7, and some have none or one that does not exist. Columns that are compared differ in type.
const marketSchema = `
CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
CREATE TABLE listings (id bigint, event int, price numeric(8,2), seat text, tag text COLLATE caseless, code char(6), day date, PRIMARY KEY (id, event));
CREATE TABLE sales (id int, buyer bigint, listing int, event numeric, paid numeric, note text, tag text COLLATE caseless, code varchar, at timestamp, PRIMARY KEY (id, buyer));
CREATE TABLE buyers (id int PRIMARY KEY, name text, region int);
CREATE TABLE regions (id int PRIMARY KEY, name text);
CREATE TABLE wishes (listing bigint, rank int);
CREATE TABLE copies (listing bigint, sale int, note text, PRIMARY KEY (listing, sale));
CREATE VIEW sold AS SELECT s.id, s.buyer, s.at, s.paid, l.seat, l.event FROM sales s JOIN listings l ON l.id = s.listing;
CREATE VIEW offers AS SELECT id, seat, price FROM listings WHERE price > 1`

const marketPlacement = `SELECT create_distributed_table('listings', 'event'), create_distributed_table('sales', 'buyer'),
create_distributed_table('buyers', 'id'), create_distributed_table('copies', 'listing'), create_reference_table('regions')`

const marketRows = `
INSERT INTO listings SELECT i, i % 40, i % 90, CASE WHEN i % 11 > 0 THEN (ARRAY['NULL', '', ' a"b\', '{é,}'])[i % 4 + 1] || repeat('x', i % 3) END,
  (ARRAY['t', 'T'])[i % 2 + 1] || i % 301, 'c' || i, date '2024-01-01' + i FROM generate_series(1, 600) i;
INSERT INTO sales SELECT i, i % 97, CASE WHEN i % 3 = 0 THEN 7 WHEN i % 17 > 0 THEN i * 7 % 700 END, CASE WHEN i % 50 = 0 THEN 'NaN' WHEN i % 13 > 0 THEN round(i % 45, i % 3) END,
  i % 120, md5(i::text), 'T' || i % 400, 'c' || i % 700 || repeat(' ', i % 2), CASE WHEN i % 99 = 0 THEN 'infinity' ELSE timestamp '2024-01-01' + i * interval '12 hours' END
  FROM generate_series(1, 1500) i;
INSERT INTO buyers SELECT i, 'buyer ' || i, nullif(i % 7, 0) FROM generate_series(0, 110) i;
INSERT INTO regions SELECT i, 'region ' || i FROM generate_series(1, 9) i;
INSERT INTO wishes SELECT nullif(i * 5 % 640, 0), i FROM generate_series(1, 200) i;
ANALYZE listings, sales, buyers, regions, wishes`

// The result is ordered if the statement's last line begins with ORDER BY.
var marketStatements = []string{
	"SELECT s.id, l.seat FROM sales s JOIN listings l ON l.id = s.listing",
	"SELECT s.id, l.id FROM sales s LEFT JOIN listings l ON l.event = s.event AND l.id = s.listing",
	"SELECT s.id, l.id FROM sales s RIGHT JOIN listings l ON l.event = s.event AND s.paid = 5",
	"SELECT s.id, l.id FROM sales s FULL JOIN listings l ON l.id = s.listing",
	"SELECT s.id, b.name FROM sales s FULL JOIN buyers b ON b.id = s.event",
	"SELECT s.id, l.id FROM sales s JOIN listings l USING (tag)",
	"SELECT s.id, l.id FROM sales s LEFT JOIN listings l USING (code)",
	"SELECT s.id, l.id FROM sales s LEFT JOIN listings l ON l.day = s.at",
	"SELECT w.rank, l.seat FROM wishes w LEFT JOIN listings l ON l.id = w.listing",
	"SELECT r.name, count(b.id) FROM regions r LEFT JOIN buyers b ON b.region = r.id GROUP BY 1",
	"SELECT b.name, l.seat, r.name FROM buyers b JOIN sales s ON s.buyer = b.id JOIN listings l ON l.id = s.listing JOIN regions r ON r.id = b.region WHERE r.name = 'region 2'",
	"SELECT s.id FROM sales s JOIN listings l ON l.id = s.listing WHERE l.price = 7 AND s.paid < 9 OR l.price > 85 AND s.paid > 100",
	"SELECT to_jsonb(l) FROM sales s JOIN listings l ON l.id = s.listing WHERE l.price = 14",
	"SELECT id FROM listings l WHERE NOT EXISTS (SELECT * FROM sales s WHERE s.listing = l.id)",
	"SELECT id FROM buyers b WHERE EXISTS (SELECT FROM listings l WHERE l.event = b.id AND l.price > 50)",
	"SELECT id FROM buyers WHERE id NOT IN (SELECT event FROM sales)",
	"SELECT id FROM buyers WHERE id IN (SELECT event FROM sales GROUP BY 1 HAVING sum(paid) > 1800)",
	"SELECT id FROM sales s WHERE paid > (SELECT 2 * avg(price) FROM listings l WHERE l.id = s.listing)",
	"SELECT *, (SELECT count(*) + coalesce(max(paid), -1) FROM sales s WHERE s.listing = l.id AND paid > 9) FROM listings l",
	"SELECT r.id, sum((SELECT count(*) FROM sales s WHERE s.listing = b.id)) FROM buyers b, regions r WHERE r.id = b.region GROUP BY 1",
	"SELECT listing, count(*), avg(paid), count(DISTINCT buyer) FROM sales GROUP BY 1\nORDER BY 2 DESC, 1 LIMIT 30",
	"SELECT event::float8, paid, count(*) FROM sales GROUP BY ROLLUP (event, paid)",
	"SELECT lower(tag COLLATE \"C\"), n FROM (SELECT tag, count(*) AS n FROM listings GROUP BY 1) g",
	"SELECT DISTINCT count(*) FROM sales GROUP BY listing, paid",
	"SELECT count(DISTINCT code), count(*) FROM sales",
	"SELECT count(DISTINCT event), count(DISTINCT listing) FROM sales",
	"SELECT date_trunc('month', at), percentile_disc(0.9) WITHIN GROUP (ORDER BY paid) FROM sales GROUP BY 1",
	"SELECT id, rank() OVER (PARTITION BY listing ORDER BY paid), count(*) OVER (PARTITION BY event) FROM sales",
	"SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY listing ORDER BY paid, id) AS n FROM sales) s WHERE n <= 2",
	"SELECT g.n, l.seat FROM (SELECT listing, count(*) AS n FROM sales GROUP BY 1) g LEFT JOIN listings l ON l.id = g.listing",
	"SELECT b.id, x.id FROM buyers b JOIN (SELECT s.listing, l.id FROM sales s LEFT JOIN listings l ON l.id = s.listing AND price < 5) x ON x.listing = b.id",
	"SELECT d, count(id) FROM generate_series(timestamp '2024-03-01', '2024-03-07', '1 day') d LEFT JOIN sales ON at >= d AND d + '1 day' > at GROUP BY d",
	"SELECT s.id FROM sales s JOIN listings l ON l.id = s.listing FOR UPDATE",
	"SELECT * FROM sold WHERE id = 5",
	"SELECT seat, count(*) FROM sold WHERE paid > 5 GROUP BY 1",
	"SELECT to_jsonb(sold) FROM sold",
	"SELECT s.id, o.seat FROM sales s LEFT JOIN offers o ON o.id = s.listing WHERE s.paid = 10",
	"SELECT * FROM sold\nORDER BY id DESC LIMIT 25 OFFSET 10",
	"SELECT * FROM sales s LEFT JOIN listings l ON l.id = s.listing\nORDER BY s.id, s.buyer, l.seat LIMIT 25",
	"SELECT s.id FROM sales s JOIN listings l ON l.id = s.listing AND l.price = s.paid + 1\nORDER BY s.id LIMIT 5",
	"SELECT l.id, s.id FROM listings l JOIN sales s ON l.id = s.listing\nORDER BY l.price, s.id LIMIT 9",
	"SELECT id FROM sales s WHERE NOT EXISTS (SELECT FROM listings l WHERE l.id = s.listing)\nORDER BY id LIMIT 7",
	"INSERT INTO copies SELECT l.id, s.id, l.seat FROM sales s JOIN listings l ON l.id = s.listing\nORDER BY s.id DESC RETURNING *",
	"INSERT INTO copies SELECT listing, min(id), count(*) FROM sales WHERE listing > 0 GROUP BY 1 ON CONFLICT (listing, sale) DO UPDATE SET note = excluded.note",
	"UPDATE copies c SET note = s.note FROM sales s WHERE s.listing = c.listing AND s.id = c.sale AND s.paid < 60",
	"UPDATE sales s SET note = l.seat FROM listings l WHERE l.id = s.listing AND s.id = 20 RETURNING note",
	"DELETE FROM copies c WHERE NOT EXISTS (SELECT FROM sales s WHERE s.listing = c.listing AND s.paid > 50)",
	"MERGE INTO copies c USING listings l ON c.listing = l.id WHEN MATCHED THEN UPDATE SET note = note || l.price WHEN NOT MATCHED THEN INSERT VALUES (l.id, 0, l.seat)",
	"DELETE FROM copies RETURNING *",
}

func TestJoinsOffTheShardKey(t *testing.T) {
	p := connect(t, sluiceDSN(), reference.DSN(t), "market")
	p.both(marketSchema)
	p.must(p.sluice, marketPlacement)
	p.both(marketRows)
	for _, memory := range []string{"1MB", "2kB", "0"} {
		p.must(p.sluice, "SET sluice.gather_memory = "+quote(memory))
		for _, sql := range marketStatements {
			p.agree(statement{sql: fmt.Sprintf("/* %s */ %s", memory, sql), ordered: strings.Contains(sql, "\nORDER BY")})
		}
		// Such dates cannot travel, so their table must stay.
		p.both("SET DateStyle = German")
		p.agree(statement{sql: "SELECT s.at, l.seat FROM sales s LEFT JOIN listings l ON l.event = s.event AND l.id = s.listing ORDER BY s.id LIMIT 5", ordered: true})
		p.both("SET DateStyle = ISO")
	}
	// One shard fails, and the others look for their files only once those are gone.
	p.both("BEGIN; SAVEPOINT s")
	p.agree(statement{sql: "UPDATE sales SET paid = CASE WHEN id = 1 THEN 1 / (id - 1) WHEN pg_sleep(0.1) IS NOT NULL THEN (SELECT max(price) FROM listings) END WHERE id < 7"})
	p.both("ROLLBACK TO s; COMMIT")
}
