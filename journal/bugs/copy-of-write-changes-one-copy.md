# COPY of a write changed one copy of a reference table

Found by a model running PostgreSQL's and Citus's test suites.

## How it showed

`COPY (UPDATE ... RETURNING ...) TO STDOUT` wrote only shard 0's copy. At `READ COMMITTED` it sent each row once for each shard.

## Cause

The statement went to the shards as a COPY, whose streams are joined. Only the stream of ordinary rows sees a write through on the other copies.

## Fix

A write to every copy runs as the write that it is, and the gateway encodes its rows.

## Cost

Such a COPY cannot take another `ENCODING` than UTF8.

## Test

`test/sql/testdata/copied_writes.sql`.
