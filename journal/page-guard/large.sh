#!/bin/bash
# Times work on a table of 20 times the buffers, in the kernel's cache, on one shard of one member. It needs pgbench, psql and jq.
# Usage: large.sh PROGRAM [--no-page-guard]. With DIRECT set, clients go straight to PostgreSQL. WORK names the parts to run.
set -eu
sluice=$1 dir=$(mktemp -d) work=${WORK:-copy vacuum index scan keys hundreds updates}
chmod 755 "$dir"
trap '"$sluice" down --dir "$dir" >/dev/null 2>&1; rm -rf "$dir"' EXIT
export PGSSLMODE=disable
dsn=$("$sluice" up --dir "$dir" --shards 1 --replicas 1 --gateways 1 --shared-buffers 32MB "${@:2}" 2>/dev/null | sed -n 1p)
member=$("$sluice" status --dir "$dir" --json | jq 'first(.nodes[] | select(.primary))')
direct=$(jq -r '"host=\(.dir)/postgres/run port=\(.postgres_addr | split(":")[1]) user=postgres dbname=sluice"' <<<"$member")
sql() { psql "$dsn" -qAt -v ON_ERROR_STOP=1 "$@"; }

# timed NAME COMMAND... runs it in any case, unless it only reads.
timed() {
	local began=${EPOCHREALTIME/./}
	"${@:2}" >/dev/null
	[[ $work != *${1%% *}* ]] || echo -n "$1 $(((${EPOCHREALTIME/./} - began) / 1000)) ms; "
}
# rate NAME SESSIONS SCRIPT
rate() {
	[[ $work == *${1%% *}* ]] || return 0
	echo -e "$3" >"$dir/script"
	pgbench -n -M prepared -c "$2" -T 4 -f "$dir/script" "$dsn" 2>&1 | awk -v name="$1" '/^tps/ { printf "%s %d/s; ", name, $3 }'
}

rows=4800000
sql -c "CREATE TABLE t (k int, n int, pad char(92)) WITH (autovacuum_enabled = off)"
[[ -z ${DIRECT:-} ]] || dsn=$direct
seq -f $'%.0f\t0\t' $rows >"$dir/rows"
timed copy sql -c "COPY public.t FROM STDIN" <"$dir/rows"
timed vacuum sql -c "VACUUM ANALYZE public.t"
timed index sql -c "CREATE UNIQUE INDEX ON public.t (k)"
psql "$direct" -qc CHECKPOINT
for _ in 1 2 3; do
	[[ $work == *scan* ]] || break
	timed "scan alone" sql -c "SET max_parallel_workers_per_gather = 0" -c "SELECT sum(n) FROM public.t"
	timed "scan by 3" sql -c "SELECT sum(n) FROM public.t"
done
for sessions in 1 32; do
	rate "keys by $sessions" $sessions "\\\\set k random(1, $rows)\nSELECT n FROM public.t WHERE k = :k"
done
for sessions in 1 4 16; do
	rate "hundreds by $sessions" $sessions "SELECT sum(n) FROM public.t WHERE k = ANY (ARRAY(SELECT (random() * $rows)::int FROM generate_series(1, 100)))"
done
rate updates 32 "\\\\set k random(1, $rows)\nUPDATE public.t SET n = n + 1 WHERE k = :k"
echo
