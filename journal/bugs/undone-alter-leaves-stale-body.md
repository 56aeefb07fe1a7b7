# Shards kept a body that no longer fitted

Models testing stored code and the operator's tools found three faces of this. After `DROP DEFAULT` and `SET DEFAULT`, and after a first split, a function wrote plain tables on other shards than 0. After an upgrade, calls got 42883.

DDL, the split and the upgrade each had their own list of things to remake, and `ALTER TABLE` did not describe the bodies that it had replaced. All now end in `keepDerived`, which describes again until nothing differs. The first split's child lacks the split's own transaction, so an earlier one leaves it the same work in `sluice.first_split`.

My first version broke every upgrade: `become_shard` got an argument, and a `REVOKE` by its bare name then met both forms. DDL that changes a body now describes every object, at a cost that I have not measured. Shards still do not check a body when they run it.

The tests are `TestBodiesFollowMigrationsThatUndoEachOther`, `TestTheFirstSplitGivesCodeItsCalls`, `TestTriggersThatGetCallsWorkStraightAfterAnUpgrade` and `TestAnUpgradeMendsAStaleBody`.

A gateway also compares each committed body with the one that it wants, whenever it reads the schema. If any differs, statements that run code get 55000 until DDL has written it anew. That can only follow a change of the program that changes no script, and so sets off no upgrade. `TestNoCodeRunsWhileABodyIsStale` shows it.
