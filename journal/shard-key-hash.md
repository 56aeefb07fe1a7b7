# The shard key's hash

## The problem

Equal keys must meet on one shard however they are spelled: `5`, `5::bigint`, `5.0`, `'5'`, in text or binary format, in a parameter, a literal or a COPY field. A row on the wrong shard is silently lost to every keyed query. The hash must also be computable in SQL, to move rows when a table is distributed and to answer `sluice.shard_of`. Stored data depends on it for good.

## Options

| option | verdict |
| --- | --- |
| PostgreSQL's own hash functions, ported to Go | Fast in SQL: `hashint8` over a million rows took 0.16 s, `generate_series` included. But integers, numerics and strings hash differently there, so an `int` key and a `numeric` key would not be colocated, and `shard_of('5')` would differ from `shard_of(5)`. Not built. |
| A fast hash such as xxHash, of a canonical text | Unmodified PostgreSQL cannot compute it, short of a loop in PL/pgSQL. Not built. |
| SHA-256 of a canonical text | Built into both PostgreSQL and Go. Chosen. |

Measured on a busy AMD EPYC with SHA instructions: 105 to 115 ns for a binary `bigint` in Go, with no allocation (`BenchmarkHash`, three runs), and 1.2 s for a million rows in SQL (one run). Under the on-sale job that was about 1% of the gateway's CPU. Routing COPY input, hash included, reached 4.3 million rows a second on one core (`BenchmarkRouter`), about four times what eight shards then loaded.

Shards own ranges of the hash, not residues, so that one can later be split without moving the others' rows.

## One coercion, not two

The first plan had two readers: one for a value compared with the key and one for a value stored in it, since storing rounds (`2.55` in `numeric(5,1)`, half a second in `timestamp(0)`) and comparing does not. One is enough. If a value equals a stored key, storing it changes nothing, so both give the same hash. If it equals none, every shard gives the same empty answer. The argument fails for floats, where several `bigint` keys can equal one value, so a float never picks a shard.

Strings drop trailing spaces before hashing, even as `text`. That puts `'a'` and `'a '` together for no reason, but it makes `char(n)`, `text` and a `varchar(n)` that cut off spaces all agree, with no case analysis.

## Declining

Go reads only spellings whose meaning no setting changes, and declines the rest: a `timestamptz` without an offset, `Jan 2 2020`, `NaN`, `0x1F`. A declined key makes a read go to all shards, and makes PostgreSQL evaluate the key of a write. So a gap in the Go reader costs time and never a row. For the same reason it need not reject every invalid input: PostgreSQL rejects that on whichever shard gets it.

## What testing showed

A property test stores generated values in real columns, under odd `DateStyle`, `TimeZone` and `bytea_output`, and compares the two hashes. 7,500 inputs for each of 20 column types on PostgreSQL 15, and 2,500 on 18, showed no difference.

One guess was wrong. To give an invalid key in COPY its proper error and line number, a PL/pgSQL function tries the conversion and returns NULL on failure. Written as `RETURN` inside the exception block it caught nothing, because the returned value is converted after the block has ended. It now assigns first.

## `citext`

It hashes as `lower(text)`, which is how the extension compares. The gateway lowers ASCII itself and leaves the rest to PostgreSQL, whose C library need not agree with Go. A comparison with plain PostgreSQL found two faults in the first form. The shard's `lower` took the collation "C" from a parameter of type `name`, and left `Ĉ` alone. And `text` becomes `citext` without a rewrite, which was the only sign by which a key's change of type had been noticed.
