#!/bin/bash
# Times the split of a shard of three with 32 MB of buffers. It needs psql.
# Usage: split.sh PROGRAM MILLIONS [FLAG...]. A million rows take 150 MB.
set -eu
sluice=$1 dir=$(mktemp -d)
chmod 755 "$dir"
trap '"$sluice" down --dir "$dir" >/dev/null 2>&1; rm -rf "$dir"' EXIT
export PGSSLMODE=disable
dsn=$("$sluice" up --dir "$dir" --shards 1 --gateways 1 --shared-buffers 32MB "${@:3}" 2>/dev/null | sed -n 1p)
psql "$dsn" -qAt -v ON_ERROR_STOP=1 -c "CREATE TABLE t (k int, n int, pad char(92))" -c "SELECT create_distributed_table('t', 'k')" \
	-c "INSERT INTO t SELECT generate_series(1, $2 * 1000000), 0, ''" -c "ALTER TABLE t ADD PRIMARY KEY (k)" -c "VACUUM ANALYZE t" >/dev/null
began=${EPOCHREALTIME/./}
"$sluice" split 0 --dir "$dir" 2>&1 | while read -r line; do
	[[ $line != Shard* ]] || echo "$(((${EPOCHREALTIME/./} - began) / 1000)) ms: $line"
	[[ $line != *serves* ]] || eval "${DURING:-}"
done
