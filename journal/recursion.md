# Recursive queries

## Problem

A recursive query gathered the whole of each distributed table in its recursive term. Ten ancestors among 50,000 rows took 210 times PostgreSQL's time, and that grew with the table.

## Options

| Option | Judgement |
| --- | --- |
| Run the recursion in the gateway, with each level as an input | The gateway would have to do `UNION`'s removal of duplicates, `SEARCH`, `CYCLE` and an outer `LIMIT` that ends an endless query. Every column would travel at each level. |
| Gather the rows that the recursion can reach, and let PostgreSQL run it on those | Chosen. A superset of the needed rows gives the same answer, so nothing about recursion is written again. |

It applies where the term finds a table's rows by an equality with a column of the level before, and gives that column from the same table. That covers ancestors, descendants and edges. Each value is looked up once, so cycles end, and no row comes twice. That needs types whose equal values have one text: integers, `uuid` and `text`.

The first term is gathered once and put back as an input. Running it twice would save no round trip, and would be wrong for a `LIMIT` without an order.

The other conditions, such as a bound on the depth, are ignored, so the superset can be far too large. After 100 levels, or once the rows would not fit in `sluice.gather_memory`, the stage gathers the table as before, on the same snapshot. A list of 50,000 links thus costs 100 round trips more than it did.

## Checks

1,101 drawn recursive queries, over trees and edges with cycles and nulls, gave the same rows on distributed tables as on plain ones. The gain has not been timed.

## Not covered

A walk through two tables, an outer join in the term, a recursive query in a write, and one that depends on an outer row all gather the table.
