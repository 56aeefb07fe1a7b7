# A member whose page guard was refused served unguarded

**Found by** a model that audited the known issues.

**How it showed.** On a machine that allows no seccomp listener, the member logged a warning and served. One bad disk then gave missing rows.

**Cause.** That was the chosen default.

**Fix.** Such a member starts no PostgreSQL, and its problem names `--no-page-guard`. `sluice up` ends with that text. `make demo` then starts the cluster again with the flag, and says so.

**Cost.** A step in the upgrade, for such machines.

**Tests.** `TestUpNamesTheFlagWhereTheGuardIsRefused`, and `TestStatusSaysWhoIsGuarded`, which used to expect that member to serve.
