#!/bin/bash
# Times the main job, and the work that the page guard stops most often. It needs 14 cores, psql and jq.
# Usage: cost.sh PROGRAM [--no-page-guard]. With ONLY_MAIN_JOB set, it runs just the two closed loops.
set -eu
sluice=$1 flags=("${@:2}") dir=$(mktemp -d /dev/shm/cost.XXXX)
trap '"$sluice" down --dir "$dir"; rm -rf "$dir"' EXIT
export PGSSLMODE=disable

up() { dsn=$(taskset -c "${SERVERS:-0-9}" "$sluice" up --dir "$dir" "${flags[@]}" "$@" 2>/dev/null | sed -n 1p); }
down() { "$sluice" down --dir "$dir"; }
sql() { psql "$dsn" -qAt -v ON_ERROR_STOP=1 "$@"; }

# timed NAME COMMAND...
timed() {
	local began=${EPOCHREALTIME/./}
	"${@:2}" >/dev/null
	echo "$1: $(((${EPOCHREALTIME/./} - began) / 1000)) ms"
}

main_job() {
	taskset -c "${CLIENT:-10-13}" "$sluice" bench pellbrook --dir "$dir" --threads 4 --scale 0.03 --exports 1 \
		--warmup 8s --duration 20s "$@" 2>&1 | awk '/^goodput/ { printf "%s/s,", $2 } /^server CPU/ { printf " %s µs,", $3 }
			/^(single|multi)-shard/ { printf " p99 %s ms,", $4 } /^every answer/ { printf " right," }'
	echo " term $("$sluice" status --dir "$dir" --json | jq '[.nodes[].term] | max')"
}

up --shards 8 --shared-buffers 512MB
[[ -n ${ONLY_MAIN_JOB:-} ]] || echo "data inside the buffers, at 9,000/s: $(main_job --sessions 2500 --rate 9000)"
echo "data inside the buffers: $(main_job --sessions 400)"
quarter=$(($(du -sm "$dir/shard-1-a/postgres/data/base/16384" | cut -f1) / 4))MB
down
up --shared-buffers "$quarter"
echo "buffers of $quarter: $(main_job --sessions 400)"
cat "$dir"/log*/shard-* | { grep -o 'WARN msg="[^"]*"' || true; } | sort | uniq -c
down
[[ -z ${ONLY_MAIN_JOB:-} ]] || exit 0
rm -rf "${dir:?}"/*

up --shards 1 --shared-buffers 32MB
# on PRIMARY SQL runs it on the primary's PostgreSQL, or on a standby's.
status=$("$sluice" status --dir "$dir" --json)
on() {
	psql -qAt -c "$2" "$(jq -r --argjson primary "$1" 'first(.nodes[] | select(.primary == $primary)) |
		"host=\(.dir)/postgres/run port=\(.postgres_addr | split(":")[1]) user=postgres"' <<<"$status")"
}
replay() {
	on false "DO \$\$BEGIN PERFORM pg_wal_replay_resume();
		WHILE pg_last_wal_replay_lsn() < '$(on true 'SELECT pg_current_wal_flush_lsn()')' LOOP PERFORM pg_sleep(0.005); END LOOP; END\$\$"
}
seq 2000000 | awk '{ printf "%d\t%0100d\n", $1 * 7919 % 2000003, 0 }' >"$dir/rows"
sql -c "CREATE TABLE t (k int, pad text) WITH (autovacuum_enabled = off)"
timed "COPY of 270 MB" sql -c "COPY t FROM STDIN" <"$dir/rows"
timed "vacuum" sql -c "VACUUM FREEZE t"
replay
timed "cold scan" sql -c "SELECT count(*) FROM t"
timed "index build" sql -c "CREATE INDEX ON t (k)"
replay
on false "SELECT pg_wal_replay_pause()" >/dev/null
timed "300,000 scattered inserts" sql -c "INSERT INTO t SELECT k * 7919 % 2000003 FROM generate_series(1, 300000::bigint) k"
sql -c "UPDATE t SET pad = '' WHERE k % 20 = 0"
timed "replay of those and 100,000 updates" replay
{
	echo "CREATE TABLE parts (k int PRIMARY KEY, v int) PARTITION BY HASH (k);"
	for i in {0..99}; do echo "CREATE TABLE part$i PARTITION OF parts FOR VALUES WITH (MODULUS 100, REMAINDER $i);"; done
	echo "INSERT INTO parts SELECT k, k FROM generate_series(1, 1000) k;"
} | sql
timed "500 new queries over 100 partitions" sql < <(seq -f 'SELECT count(*) AS n%g FROM parts;' 500)
timed "5,000 new queries for one row" sql < <(seq -f 'SELECT pad AS n%g FROM t WHERE k = 1;' 5000)
