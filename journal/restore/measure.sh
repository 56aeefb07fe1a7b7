#!/bin/bash
# Times restores of the ticket sale onto shards of three, with each program in turn.
#
#     measure.sh make DIR PROGRAM SHARDS SCALE SECONDS    archives a base backup, and so many seconds of a closed loop after it
#     measure.sh time DIR PROGRAM...                      prints the time until a commit on all shards, and until all members have caught up
set -e
verb=$1 dir=$2; shift 2
if [[ $verb == make ]]; then
	program=$1
	trap '$program down --dir $dir/old; rm -rf $dir/old' EXIT
	$program up --dir $dir/old --shards $2 --replicas 1 --gateways 1 --shared-buffers 256MB >/dev/null
	$program bench pellbrook --dir $dir/old --scale $3 --step prepare -q
	$program down --dir $dir/old
	$program up --dir $dir/old --archive $dir/archive >/dev/null
	until [[ -e $dir/archive/latest ]]; do sleep 1; done
	$program bench pellbrook --dir $dir/old --scale $3 --step run --exports 0 --sessions 64 --duration $4s -q >/dev/null
	sleep 3
	du -sh $dir/old $dir/archive
	exit
fi
for program; do
	rm -rf $dir/new; sync
	began=$(date +%s.%N)
	since() { printf %.1f $(awk "BEGIN {print $(date +%s.%N) - $began}"); }
	$program restore --archive $dir/archive --to latest --dir $dir/new --replicas 3 --gateways 1 --shared-buffers 256MB >$dir/out 2>&1 &
	dsn=
	until [[ $dsn ]] && psql -Xq "$dsn" -c 'CREATE TABLE served ()' 2>/dev/null; do
		[[ $dsn ]] || dsn=$($program status --dir $dir/new 2>/dev/null | grep ^postgres: || true)
		kill -0 $! 2>/dev/null || wait $!
		sleep 0.2
	done
	serves=$(since)
	wait $!
	while $program status --dir $dir/new --json | grep -q '"healthy": false'; do sleep 0.2; done
	echo "$program: serves after $serves s, whole after $(since) s"
	$program down --dir $dir/new
done
