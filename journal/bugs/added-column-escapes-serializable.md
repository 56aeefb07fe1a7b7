# What DDL's functions read was not certified

**Found by** a model testing isolation.

**How it showed.** Write skew at `SERIALIZABLE`, through a function in `ADD COLUMN ... DEFAULT`. `USING` and a new check had the same gap.

**Cause.** DDL needs no snapshot, so nothing listed its reads.

**Fix.** The step that already names those tables for the lock rule counts as their read. The commit is certified from the state that the branch may have seen: its import, the snapshot, or else the moment of the transaction's first DDL.

Taking the snapshot before the DDL was weighed. A branch that has imported it could never see the writers that the DDL waits for.

**Test.** `TestReadsOfDefaultsAndDDLCount` in `test/serializable`.

**Cost.** All the transaction's reads are then certified from that earlier moment.
