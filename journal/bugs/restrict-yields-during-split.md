# `RESTRICT` yields to a cascade during a split

Found by a model testing the fixes to keys.

**How it showed.** An order had `RESTRICT` to its seller and `CASCADE` to its buyer. While a split deleted its strays, deleting a user who was both removed the order. Before and after, it is 23503, as on PostgreSQL.

**Cause.** `globalkey/references.go` turns the [shard's own check](restrict-yields-to-cascade.md) off while the shard has strays, and the `DELETE` does not wait for them to go.

**Fix.** The gateway now [counts the children that a cascade has deleted](restrict-yields-to-other-parents-cascade.md), whenever the shard has not checked them itself.

**Tests.** `TestACheckBesideACascadeDuringASplit`.
