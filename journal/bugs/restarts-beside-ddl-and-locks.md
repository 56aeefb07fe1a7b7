# Three needless restarts beside DDL and table locks

All were found by models that tested the product, and are fixed. Their tests are in `bystanders_test.go` in `test/schema`.

| Trigger | Cause | Fix |
| --- | --- | --- |
| Any DDL commits through another gateway, and a transaction that has written then sends its last statement together with `COMMIT`. | The shard refused the old plan, and any failure of a request to commit ended the branch. It had seemed a rare race, and `test/lockrule` excused it, but it happened every time. | The branch outlives that refusal, and the gateway takes its commit back and plans again. |
| A table gains a partition after a `REPEATABLE READ` snapshot. | Any change to the list of partitions counted as one that hides rows. | A gain does not, unless the table has a default partition. Rows may have left that one, and a query no longer searches it. |
| One transaction locks a child table, and another updates its parent's other columns. Or one locks the parent, and the other deletes children. | Every write claimed the tables on both sides of its foreign keys. | An update that assigns no key claims no child, and a delete no parent. |

Having the shard pass over changes to other tables would have mended the first with one line. But `DROP VIEW` and the like do not say what they concern, and any DDL concerns a statement with a trigger.

## What is left

A claim on a whole table goes by what a statement may do. So `LOCK` of a child still counts as conflicting with an update that assigns a unique key of the parent, and `LOCK ... IN EXCLUSIVE MODE` of a parent with any update of a child. PostgreSQL takes those locks only if a value changes. Asking it for its locks after each such write would cost all of them 0.13 ms.
