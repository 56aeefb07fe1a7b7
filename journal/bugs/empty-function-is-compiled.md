# An SQL function with an empty body counted as compiled code

**Found by** the generated race between an import and a [change of placement](../twins.md).

**How it showed.** `CREATE FUNCTION f() RETURNS void LANGUAGE sql AS ''` could not be called once any table was distributed: 0A000, "compiled code of which nothing is known". `sluice import` leaves such a function, so the review before a move listed it and refused.

**Cause.** The gateway tells a compiled function by its empty source.

**Fix.** Shard 0 describes an empty body as a space. `TestWhatANewKeyWouldBreakIsListedFirst` calls one.
