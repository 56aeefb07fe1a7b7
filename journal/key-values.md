# Which values can a global key hold?

## The problem

River's unique jobs have a partial index whose predicate calls a function of its own, so its table could not be distributed. pg-boss sends every job by `ON CONFLICT DO NOTHING` into a table with a partition for each queue, each with four unique indexes of its own. Keys on `jsonb` were refused too.

## Users' functions

An entry is found again by computing the old row's value. So a function whose result changes leaves entries behind, and those reject rows for good. PostgreSQL's index forgives that, since it finds old entries by the row's place.

| Danger | Options | Chosen |
| --- | --- | --- |
| The body is replaced | Refuse that; put the body into the key's id; compare the bodies before and after each DDL | The last, and the entries are then made anew. An id could not cover the functions that a body calls, since PostgreSQL records none of them. |
| It is declared immutable and is not | Trust it; refuse what can be seen | Refused if it uses tables, the clock, chance, settings or the role. Also if it takes a `timestamptz`: the usual false wrapper casts that to a date, and nothing in its text shows the time zone. |
| It runs with the wrong rights | | A key's triggers now run users' code at `DELETE` too. Splits, moves and repairs already delete as the table's owner, or with triggers hidden. |

## Types

A type can be allowed once there is a text that is the same for exactly the equal values, under any settings.

| Type | Trap |
| --- | --- |
| Floats | `-0` equals `0`, and all NaNs are equal. The text depends on `extra_float_digits`, so the bits are used. |
| `interval` | A month equals 30 days, and a year 360. `extract(epoch)` counts 365.25, so it cannot be used. |
| `jsonb` | `1.0` equals `1`, but `"1.0"` is not `"1"`. A trigger's condition can hold no subquery, so one regular expression passes over strings and trims numbers. |
| Ranges | Each bound is spelled as its own type is. |
| Arrays | Bounds count, and PostgreSQL prints them. Only elements whose own text is fixed are allowed. |

**Nondeterministic collations stay refused.** SQL gives no sort key, only its 64-bit hash. That changes with the version of ICU, so after a failover to another machine no entry would be found, and duplicates would be stored. Exclusion operators other than `=` and `&&` have no values that could meet on one shard.

## `ON CONFLICT` on partitions

Each partition has its own entries, so a row's partition must be known before it is sent. The step that evaluates the rows now computes that from the partitions' conditions.

A column for each key of each partition would pass PostgreSQL's limit of 1,664 at about 130 of pg-boss's queues. So keys that hold the same values share their columns, and one column says which of them is the row's.

A condition is described only for a partition directly under the root, and not for the default one, which is tried last. Any other would go stale without its own table changing. So subpartitions are still refused. Partitions by an expression are too: describing those [ran users' code as the superuser](bugs/partition-bound-runs-key-as-superuser.md). So is a key whose column a trigger sets: the trigger would have to run before the row's shard is known.
