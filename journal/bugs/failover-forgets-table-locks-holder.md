# A new primary forgot who had locked a table

**Found by** a model testing the core.

**How it showed.** At `READ COMMITTED`, a slow `INSERT ... SELECT` read a sale on one shard. Meanwhile a seller locked the orders, closed the sale and committed, and the orders' shard changed its primary. The insert then wrote an order for the closed sale.

**Cause.** The [fix for a write's own table](statement-misses-table-locks-holder.md) asks the ledger for the table's last holder, and a new term's ledger knows none.

**Fix.** The start of the term counts as such a holder, as it does elsewhere in the ledger. An idle shard's clock can lag far behind that, so the reading step now raises it to the gateway's latest tick.

**Cost.** A write of several steps restarts if one of its shards got a new primary while it read, or up to a second before.

**Test.** `TestWriteSeesItsTablesLastHolderFromAnEarlierTerm` in `test/failover`. Its first form took the lock before the insert began, which then only waited to be described.
