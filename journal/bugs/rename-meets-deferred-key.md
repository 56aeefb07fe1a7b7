# A rename fails while a key across shards has yet to be checked

**This bug is open.** Found by a model testing the fixes to keys.

**How it showed.** A transaction wrote a table with a deferred key across shards, and then renamed one of the key's columns. It got 55006, which PostgreSQL gives for most forms of `ALTER TABLE` and not for this one.

**Cause.** The key's hidden triggers name its columns, so the rename makes them anew. They cannot be dropped while they have yet to fire.

**Fix.** None yet. The triggers could be changed in place, but a global key's id depends on those names too, and so its entries are built again.

**Test.** `TestARenameBeforeADeferredKeyIsChecked`.
