#!/bin/bash
# Times ordinary work on the server that the PG* variables name.
# Usage: measure.sh bulk|ddl|partitions|load|pgbench|sysbench|inserts...
# The last three need load first. CLIENTS, SECONDS_EACH and SCALE change their defaults.
set -eu
export PGOPTIONS='-c client_min_messages=error -c default_transaction_isolation=read\ committed'
clients=${CLIENTS:-1 8} seconds=${SECONDS_EACH:-3} scale=${SCALE:-20}

sql() { psql -XqAt -v ON_ERROR_STOP=1 "$@" >/dev/null; }
distribute() { sql -c "SELECT create_distributed_table('$1', '$2')"; }
timed() {
  local began=${EPOCHREALTIME/./}
  "${@:2}" 2>/dev/null
  printf '%s %d ms; ' "$1" $(((${EPOCHREALTIME/./} - began) / 1000))
}
# The median of 15 statements in one session, each with its number for &.
median() {
  printf '%s %s ms; ' "$1" "$({ echo '\timing'; seq 15 | sed "s/.*/$2;/"; } | psql -XqAt | awk '/^Time/ {print $2}' | sort -n | sed -n 8p)"
}
oltp() {
  sysbench --db-driver=pgsql --pgsql-host="$PGHOST" --pgsql-port="$PGPORT" --pgsql-user="$PGUSER" \
    --pgsql-password="${PGPASSWORD-}" --pgsql-db="$PGDATABASE" "$@"
}
rates() {
  for n in $clients; do
    printf '%s/%s %s; ' "$1" "$n" "$(oltp --threads="$n" --time="$seconds" "$1" run | awk -F'[(.]' '/transactions:/ {print $2}')"
  done
}

for part; do
  case $part in
  bulk)
    sql -c 'DROP TABLE IF EXISTS pgbench_accounts, pgbench_branches, pgbench_tellers, pgbench_history'
    timed 'pgbench -i' pgbench -iq -s "$scale"
    timed distributing distribute pgbench_accounts aid
    ;;
  ddl)
    sql -c 'CREATE SCHEMA trivial'
    median create 'CREATE TABLE trivial.t& (k int PRIMARY KEY, v text)'
    median distribute "SELECT create_distributed_table('trivial.t&', 'k')"
    median comment "COMMENT ON TABLE trivial.t& IS 'one'"
    median column 'ALTER TABLE trivial.t& ADD w int'
    median index 'CREATE INDEX ON trivial.t& (w)'
    median function 'CREATE FUNCTION trivial.f&() RETURNS int LANGUAGE sql RETURN 1'
    median drop 'DROP TABLE trivial.t&'
    timed 'new session' sql -c 'CREATE TABLE trivial.t (k int)'
    sql -c 'DROP SCHEMA trivial CASCADE'
    ;;
  partitions)
    sql -c 'CREATE TABLE parted (k int, day int, PRIMARY KEY (k, day)) PARTITION BY LIST (day)'
    distribute parted k 2>/dev/null || printf 'not distributed: '
    seq 200 | sed 's/.*/CREATE TABLE parted_& PARTITION OF parted FOR VALUES IN (&);/' | timed partitions sql
    sql -c 'DROP TABLE parted'
    ;;
  load)
    pgbench -iq -s "$scale" 2>/dev/null
    for table in accounts:aid branches:bid tellers:tid history:aid; do distribute "pgbench_${table%:*}" "${table#*:}"; done
    oltp oltp_read_write cleanup >/dev/null
    oltp oltp_read_write prepare >/dev/null
    distribute sbtest1 id
    ;;
  pgbench)
    for script in tpcb-like simple-update select-only; do
      for n in $clients; do
        printf '%s/%s %s; ' $script "$n" "$(pgbench -n -b $script -c "$n" -T "$seconds" | awk '/^tps/ {print int($3)}')"
      done
    done
    ;;
  sysbench) rates oltp_read_write ;;
  inserts) rates oltp_insert ;;
  esac
done
echo
