# A cursor's export got 25P02 during an upgrade

**This bug is open.** The deep tier's `TestRollingUpgrade` failed its `errors` check once on e6a29f07, for one of 7,201 transactions. All other checks held.

**How it shows.** During `upgrade-cluster`, an export through a cursor ended after 1.5 s with "current transaction is aborted", and no rows. The record has no earlier error for it.

**Cause.** Not known. Either the gateway failed the transaction without telling the client, or the checker's client passed over the first error. It is not known whether a release has it.

**Fix.** None yet. Roll back and run the transaction again.
