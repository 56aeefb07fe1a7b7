# FOR KEY SHARE returned a row twice

Found by a model checking recorded histories.

## How it showed

At READ COMMITTED, `ORDER BY ... FOR KEY SHARE` across shards waited for one row while another, which it had locked, was updated. It returned both versions of that one.

## Cause

After a wait the gateway lists the rows again, and knew those that it had by their versions. `FOR KEY SHARE` is the one lock under which a row can get a new version.

## Fix

It knows them by a unique key, which that lock does protect. Without one it starts over from each new list, and drops the rows that it had. Starting over always was simpler, but the rows stay open to updates, so under a steady load it might never end.

## Cost

On a table without a unique key of columns that are not null, such a query may start over for as long as its rows are updated.

## Test

`TestKeyShareGivesEachRowOnce` in `test/transactions`, with and without a primary key.
