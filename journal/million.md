# A million guarded statements

[The generator](second-look.md#the-generator) ran as 40 processes on ten machines of 8 cores, with seeds 1040 to 1079 and `-statements 25500`. A third of each process's statements go to 1, 3 and 8 shards. The machines were overloaded, which is what brought out the race below.

| Commit | Statements | Differences |
| --- | --- | --- |
| 8770aa4 | 842,762; some processes lost their ports | 6: three unused `WITH`, one sorted lock, two 40001 |
| 819163b | 1,031,975 | 5: the same three and one, and a `MERGE`. Another 163 got a 40001 that the test let pass. |
| 9fae90e | 1,031,958 | 0, and no 40001 is let pass. 2.2% were refused. |

The last run has the seeds of the first two, so it shows that those faults are gone, and little about other seeds.

## An unused WITH query

We had emptied such queries, since PostgreSQL checks no rights for them. But when its planner drops a subquery, for a false condition or a needless outer join, it checks every table in that subquery's text, used or not. So the answer depends on the plan. A Program that empties one now has PostgreSQL `EXPLAIN` the client's own statement first, as [other rewrites](exact-rewrites.md#rights) do. That costs a round trip, for such statements alone.

## The first rows, after a wait

This was a wrong answer. When a candidate had changed, a claim kept the rows that it had locked and filled up from a new list. With rows 5, 6 and 7 first before a commit and 1, 2 and 3 after it, it returned 1, 2 and 5. It could also leave out a row that was among the first in both states.

| Option | Verdict |
| --- | --- |
| Keep the old list, and follow each row by its primary key | PostgreSQL's own answer, but not for a table without one, or when the key changes. |
| Go on if the rows tried so far begin the new list | Ties come in another order under another limit, so with a policy it might never end. |
| Take the whole answer from one list | Chosen; the others were only reasoned about. |

The answer is that of a statement which began just after the commit. Rows that the old list had locked stay locked; PostgreSQL would have locked them too. A row is also missed when a policy hides it from locking. Then the new list still has its version, and the claim goes on with the old one.

## 40001 where PostgreSQL waits

The two messages differed, and our first guess was that the one-second limit on holds had passed on a starved machine. A loop of 3,000 scripted meetings on one machine showed nothing. So for this search alone, seven in ten statements were made to wait, the rival committed within 8 ms, and nodes logged why they gave up a gate.

The failures whose logs we read had one cause, and took under 200 ms. A gate is given up if its statement is blocked before it has a plan, since the lock's holder may be waiting at the gate. But PostgreSQL's word that a statement waits for a *row* comes on another connection than its BindComplete, and can be read first. Only a wait for a table now counts.

| With seven in ten waiting | Statements | 40001 |
| --- | --- | --- |
| before | 168,290 | 11 |
| after | 336,000 | 0 |

The same race remains for a statement that waits for a table only after planning, inside a function or cascade.

The 163 were all a volatile `UPDATE` of a reference table. Its first step waited for a row while the copies held back commits for its second. The rows are locked by then, so the second step now takes a new snapshot, unless a trigger, a function or the rest of the statement reads tables. In those cases the 40001 remains.

## MERGE with two bad rows

One source row broke a unique key and another a policy, and each server met a different one first. That order is open. The test now takes two errors as equal if PostgreSQL gives Sluice's, with the same message, for one row of the source alone.

## Settings between Bind and Execute

A shard gets a portal at its first Execute, and reads its values then. Converting them at Bind would cost every statement a round trip, so a portal is refused if a setting that matters has changed in between. A prepared `money` constant is refused under another `lc_monetary`, because no spelling means the same in all locales.

## Still open

DDL on other tables can still give a `READ COMMITTED` statement of several steps 40001. The schema has one version, and a later step cannot be planned again by itself. The generator keeps the two apart.
