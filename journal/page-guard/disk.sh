#!/bin/bash
# Times reads by key of a table of 2.4 GB that has just been dropped from the kernel's cache. It needs pgbench, psql and jq.
# Usage: disk.sh DIR PROGRAM [--no-page-guard]. DIR must be on a disk, and keeps the cluster. With DIRECT set, clients go straight to PostgreSQL.
set -eu
dir=$1 sluice=$2 rows=300000 shape=()
[[ -d $dir ]] || shape=(--shards 1 --replicas 1 --gateways 1)
trap '"$sluice" down --dir "$dir" >/dev/null 2>&1' EXIT
export PGSSLMODE=disable
dsn=$("$sluice" up --dir "$dir" "${shape[@]}" --shared-buffers 32MB "${3:---no-page-guard=false}" 2>/dev/null | sed -n 1p)
member=$("$sluice" status --dir "$dir" --json | jq -e 'first(.nodes[] | select(.primary))')
direct=$(jq -r '"host=\(.dir)/postgres/run port=\(.postgres_addr | split(":")[1]) user=postgres dbname=sluice"' <<<"$member")
if ((${#shape[@]})); then
	psql "$dsn" -q -c "CREATE TABLE orders (id int PRIMARY KEY, body text) WITH (fillfactor = 10)" \
		-c "INSERT INTO orders SELECT g, repeat('x', 400) FROM generate_series(1, $rows) g" -c "VACUUM ANALYZE orders"
	psql "$direct" -qc CHECKPOINT
fi
table=$(jq -r .dir <<<"$member")/postgres/data/$(psql "$direct" -Atc "SELECT pg_relation_filepath('public.orders')")
[[ -z ${DIRECT:-} ]] || dsn=$direct
echo -e "\\\\set k random(1, $rows)\nSELECT * FROM public.orders WHERE id = :k" >"$dir/script"
for sessions in ${SESSIONS:-32 128}; do
	# Dropping again and again keeps a fast reader from filling the cache.
	while sleep 0.3; do for file in "$table" "$table".[12]; do dd if="$file" iflag=nocache count=0 status=none; done; done &
	pgbench -n -M prepared -c "$sessions" -j 2 -T 5 -P 1 -f "$dir/script" "$dsn" 2>&1 |
		awk -v name="disk by $sessions" '/^progress/ && $2 > 2.5 { sum += $4; n++ } END { printf "%s %d/s; ", name, sum / n }'
	kill $!
done
echo
