# Rare spellings of now read a shard's clock

Found by a model reproducing what the journal had admitted.

## How it showed

`XMLTABLE` read `&#110;ow` as the shard's time. An interval of exactly 24 hours, selected into a `time` variable, became `24:00` and not `00:00`.

## Cause

The guard looked at the XML as it was written. A guarded `INTO` passes values on as text, where that interval and that time look the same.

## Fix

The guard also looks at the document with its characters decoded, and without comments and CDATA marks. `24:00:00` is refused in such an `INTO`, as longer intervals were.

## Cost

The time `24:00` is refused there too. Text such as `nzdt today` in a row or document is refused if every word of its field is [one that a time can have](varied-literal-reads-shards-clock.md). So is prose made only of those, such as `get today`.

**Open,** as `xpath-reads-shards-clock`: a word that an XPath expression puts together from several elements. No look at a document can tell what an expression will make of it, and joining all elements would refuse `<smokes>no</smokes><sex>w</sex>`. Tags within one element's text are taken out.

`10:00today` and `today10:00` were open too, since the patterns took a digit for part of the word and PostgreSQL does not. They now end a word at any other character than a letter.

## Test

`test/sql/testdata/far_defaults.sql` and `test/sql/spellings_test.go`. `TestTodayBesideADigitIsTheTransactionsDay` in `test/sql` makes the day change within a transaction, by a zone whose summer time begins then. A zone with an offset in seconds was tried first, and PostgreSQL takes that for leap seconds.
