# A store without conditional writes never got an archive

**Found by** a model reading what users report of object stores.

**How it showed.** A store that answers `If-None-Match` with 501 got no point, and the error did not say why.

**Cause.** The label, the identity and each term's file are created with that header, so that one of two rivals wins.

**Fix.** Such a store gets a plain write. Every creation now also looks before it writes and reads back afterwards, which helps with stores that silently ignore the header too.

**What is lost there.** Two rivals can both succeed if all of one's requests fall between the other's look and its write. That takes two clusters, or two copies of one, that start on the same path at the same moment. The one whose file was replaced finds that out when it next checks the label, the identity or its term, and stops. Points that it has published until then may not restore.

**Not built.** A lock made of marker objects and listings would be exact. But a writer that dies leaves its marker, and only a timeout could remove that, which is no more exact than this.

**Test.** `TestAFileIsCreatedOnceWithoutConditions`.
