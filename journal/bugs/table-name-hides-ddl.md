# A name hid DDL from the import

**Found by** a model testing the import and the feed.

**How it showed.** The new table `jpg_templates` was lost in silence.

**Cause.** The event trigger passed over every name with `pg_temp` or `sluice_import` in it.

**Fix.** It goes by the catalog for temporary objects, and by the session for the import's own. A first try anchored the patterns, and took the import's own `ALTER PUBLICATION` for a migration.

**Cost.** None.

**Test.** `TestASwitchIsRefusedIfTheClusterLacksAnything` in `test/movein`.
