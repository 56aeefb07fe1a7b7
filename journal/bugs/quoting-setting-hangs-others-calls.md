# `quote_all_identifiers` made calls hang, in other sessions too

Found by a model testing stored code across shards.

**How it showed.** After one session's call under that setting, calls on the same backends waited until they were cancelled.

**Cause.** The node knows a report by the function's name in its context. PL/pgSQL spells that name once for each backend, under its first caller's settings.

**Fix.** All four places that look for one of Sluice's functions in a context take both spellings. A `SET` clause on the entry points was not used, since the user's steps would have run under it.

**Test.** `TestCallsAreHeardUnderQuoteAllIdentifiers` in `test/calls`.

**Cost and what is left.** None is known.
