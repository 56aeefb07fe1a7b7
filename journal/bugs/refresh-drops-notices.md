# REFRESH lost its query's notices, and took CONCURRENTLY on a view without data

Found by a model probing the guard on a refresh, whose notices never came.

## Cause

The gateway fills a view, or the table of `CREATE TABLE AS`, with an `INSERT` of its own, and kept only its count. And it never asked whether the view had data, so it succeeded where PostgreSQL gives 0A000.

## Fix

The notices are passed on. `sluice.open_view` looks at the view once it has its lock, so a refresh that has waited for the first one goes on.

## Cost

No further round trip. The notices wait at the gateway until the statement ends. A script that began with `REFRESH ... CONCURRENTLY` on a view without data now fails, as on PostgreSQL.

## Test

`TestRefreshAnswersAsPostgreSQL` in `test/schema`.
