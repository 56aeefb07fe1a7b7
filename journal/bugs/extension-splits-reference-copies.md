# An extension's script left the copies of a table different

**Found by** a model following leads from the code.

**How it showed.** A script stored a random salt, and one query saw several.

**Cause.** Each shard runs the script by itself.

**Fix.** After it, the shards sum up the rows of all extensions' reference tables, and a difference gives 0A000. Copying shard 0's rows would let it pass, but no known extension needs that.

**Cost.** Each installation or update reads those tables once.

**Test.** `TestAnExtensionMustGiveAllShardsTheSameRows` in `test/schema`.
