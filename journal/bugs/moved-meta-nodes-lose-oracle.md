# After the meta nodes had moved, a gateway never found the oracle again

Found by a model testing moves of nodes.

**How it showed.** All three meta nodes were moved by the manual's steps, the oracle last. A running gateway failed every transaction from then on.

**Cause.** The oracle's client talks only to the holder, which lists the meta nodes only when a stream opens. A standby's client talks to nobody.

**Fix.** Whenever the client looks for the holder, it first takes the addresses that the topology's watch has learned.

The test at first moved all three within one second, and still failed: a watch learns addresses only when it returns, which is once a second. That was left, and the manual now gives the time.

**Cost.** None.

**Test.** `TestOracleIsFoundAfterAllNodesHaveMoved` in `test/meta`, for a gateway and for a standby that then leads.
