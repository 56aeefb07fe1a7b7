# A table that was made again kept the dropped one's OID

**Found by** a model reviewing the feed.

**How it showed.** A running stream sent the new table's rows under the old OID, with no description. A stream that began later sent the old table's rows under the new one.

**Cause.** A layout's id leaves out OIDs, since shards have different ones. So both tables had one layout, which shard 0 overwrote.

**Fix.** The id ends with the schema's version since which the table, its ancestors and its columns' types have had their OIDs. Each shard sees its own OIDs change in the same version. If one should ever count otherwise, the stream takes the latest layout that differs only in that part, and does not stop.

**Rejected.** Reading a layout again after DDL: a consumer that is behind would still get the wrong table. A marker in the log: a stream that starts after it would need its position, which is not known while there is no slot.

**Cost.** An upgrade replaces the hidden triggers of published tables. Older layouts stay, for the changes that name them.

**Test.** `TestATableThatIsMadeAgainHasItsOwnOID` in `test/feed`.
