# A search behind a plain INSERT in one batch escaped the lock rule

**Found by** a model that checked a recorded history: of `LOCK` and `INSERT; count` in one batch, neither saw the other's row.

**How it showed.** A seller locks the orders and closes a sale. A buyer sends an `INSERT` into the orders and a look at the sale in one batch, waits for the lock, and is told that the sale is open. Sent one by one, the statements were right.

**Cause.** The insert's shard reported the lock's last holder. But the gateway held a search back only behind statements that it counted as takers of locks, and a plain insert was not one. The simulation's checker had the same exemption.

**Fix.** The exemption is gone from both. A search waits for every earlier write of its batch on another shard.

**Cost.** One round trip for a batch that inserts on one shard and then searches another.

**Test.** `TestSearchBehindAnInsertSeesTheTablesLastHolder` in `test/transactions`.
