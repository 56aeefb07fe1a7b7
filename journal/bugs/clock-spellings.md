# Rare spellings of now read a shard's clock

Found by a model reproducing what the journal had admitted.

## How it showed

`XMLTABLE` read `&#110;ow` as the shard's time. An interval of exactly 24 hours, selected into a `time` variable, became `24:00` and not `00:00`.

## Cause

The guard looked at the XML as it was written. A guarded `INTO` passes values on as text, where that interval and that time look the same.

## Fix

The guard also looks at the document with its characters decoded, and without comments and CDATA marks. `24:00:00` is refused in such an `INTO`, as longer intervals were.

## Cost

The time `24:00` is refused there too. The manual lists two spellings as differences: a word that XML tags or an XPath expression put together, and `today` after a rare zone's name inside a row's text. Both give another day only if midnight falls within the transaction. No look at a document can tell what an XPath expression will make of it. The guard on rows and documents refuses, and sees prose too, so it cannot take every zone's abbreviation: `get` and `cat` are among them.

`10:00today` and `today10:00` were open too, since the patterns took a digit for part of the word and PostgreSQL does not. They now end a word at any other character than a letter.

## Test

`test/sql/testdata/far_defaults.sql`. `TestTodayBesideADigitIsTheTransactionsDay` in `test/sql` makes the day change within a transaction, by a zone whose summer time begins then. A zone with an offset in seconds was tried first, and PostgreSQL takes that for leap seconds.
