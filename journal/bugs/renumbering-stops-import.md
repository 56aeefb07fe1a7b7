# Ordinary writes stopped an import for good

**Found by** a model testing the import and the feed.

**How it showed.** A large update of a deferrable unique column did. So did a key with a generated column (generated-key-stops-import), a key whose type is in another schema (search-path-stops-import), and XML with a leading blank line (xml-blank-line-stops-import).

**Cause.** A statement was written in parts with its key checked between them. The stream lacks generated columns. The cluster's path did not find the operator. PostgreSQL drops a line end each time that it prints XML.

**Fix.** The follower defers constraints, takes the old database's path and its extensions' schemas, and gives XML its line end back. A generated key is an obstacle without `REPLICA IDENTITY FULL`.

**Cost.** Such XML inside an array or a composite still differs, and the switch is then refused.

**Test.** `TestUnusualKeysAndValuesAreFollowed` in `test/movein`.
