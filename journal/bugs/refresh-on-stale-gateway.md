# REFRESH filled a new view from shard 0 alone

Found by a model comparing SQL with PostgreSQL.

## How it showed

Just after another gateway had made the view, it got only shard 0's rows.

## Cause

A view that the gateway's catalog lacked went to PostgreSQL's own REFRESH.

## Fix

That is now decided under the DDL lock, which brings the catalog up to date.

## Cost

None.

## Test

`TestRefreshFindsAViewThatItsGatewayLacks` in `test/schema`.
