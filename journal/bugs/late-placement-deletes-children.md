# A late placement turned cascades on during an import

**Found by** a model testing the import and the feed.

**How it showed.** An update of a parent on the old server deleted its children on the cluster.

**Cause.** The placement made new hidden triggers for the foreign key, and only earlier ones were suspended. The follower applies an update as a delete and an insert.

**Fix.** A key's new triggers are suspended if its others are.

**Cost.** None.

**Test.** `TestALatePlacementTurnsNoCascadeOn` in `test/movein`.
