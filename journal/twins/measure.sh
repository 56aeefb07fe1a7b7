#!/bin/bash
# Usage: measure.sh DSN ROWS. Times each change of placement beside 200 writes a second, and gives the slowest write.
set -euo pipefail
dsn=$1 rows=$2
cd "$(mktemp -d)"
trap 'rm -r "$PWD"' EXIT
psql -qX "$dsn" -c 'DROP TABLE IF EXISTS orders' -c 'CREATE TABLE orders (id bigint PRIMARY KEY, buyer bigint, total bigint, note text)' \
	-c "INSERT INTO orders SELECT g, g % 50000, 0, md5(g::text) FROM generate_series(1, $rows) g" -c 'CREATE INDEX ON orders (buyer)'
printf '\\set id random(1, %d)\nUPDATE orders SET total = total + 1 WHERE id = :id;\n' "$rows" >write.sql
for call in "create_distributed_table_concurrently('orders', 'id')" "alter_distributed_table('orders', 'buyer')" \
	"alter_distributed_table('orders', 'id')" "undistribute_table('orders')" "create_distributed_table('orders', 'id')"; do
	rm -f moved pgbench_log.*
	while [ ! -e moved ]; do pgbench -n -f write.sql -c 4 -R 200 -T 3 -l --max-tries 10 "$dsn" >/dev/null; done &
	took=$(psql -qX "$dsn" -c '\timing' -c "SELECT $call" | awk '/^Time/ { printf "%.1f", $2 / 1000 }') || true
	touch moved
	wait $!
	echo "$call: $took s, slowest write $(awk '$3 > most { most = $3 } END { printf "%.2f", most / 1e6 }' pgbench_log.*) s"
done
