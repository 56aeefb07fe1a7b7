# An upgrade stopped an open import

**Found by** a model testing upgrades. No release had it.

**How it showed.** After an upgrade from 0.6.0, a switch in either direction said that functions had other definitions on the cluster.

**Cause.** The import excuses the differences that it noted when the schema was built. The upgrade then gave those functions other guards, such as that of `EXECUTE`.

**Fix.** A function also passes if it equals the old server's once all guards are taken out.

**Cost.** The comparison fetches the text of functions with guards.

**Test.** `TestFunctionsThatLockPassAfterAnUpgrade` in `test/movein`.
