# What postgres.js resent read aborted

Found by a model testing drivers.

## How it showed

After a migration, postgres.js silently sent a prepared write again. It committed, and the id that the application had noted read `aborted`. Apart from that, after `DISCARD ALL` each of its statements got 26000 for good.

## Cause

A resent request commits under the refused id too. But the gateway knew only the refusal of a changed result type, and looked only at the very next id. This driver also resends after 42804, and does so behind whatever it has pipelined. It recognizes a missing statement by the error's routine, which the gateway left empty.

## Fix

Any error of class 42 in analysing a prepared statement anew counts as a refusal. A session keeps its refusals for 128 ids, and a commit tells its shard how far back the other id lies.

A longer memory must not take pgx's later request with the same values for a resend. Beyond the next id, a request therefore counts only if its statement was prepared again and bound before the same Sync, which drivers that report the error do not do. Looking for unread input at the refusal was the first idea, and would miss a request that is still on its way.

## Cost

One byte in each request to a shard. A session keeps at most 256 kB of refused values.

## Test

`TestAPipelineResendsItsRefusedRequests` and `TestADiscardedStatementIsReportedAsByPostgres` in `test/session`.
