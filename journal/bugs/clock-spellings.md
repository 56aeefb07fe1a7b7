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

## Words that XPath puts together

`PATH 'concat(b, c)'`, or the text of an element with two children, can spell `now` where the document does not (`xpath-reads-shards-clock`). No look at a document can tell what an expression will make of it, and joining all elements would refuse `<smokes>no</smokes><sex>w</sex>`. So the patterns for XML are gone, and the paths themselves are asked.

In a statement or a body, each time is read again into a twin column of text, and a query around `XMLTABLE` casts the twin where it has a word of the clock. That gives PostgreSQL's answer. A stored tree, as in a view, must print as it was written and cannot take a subquery. There the document's guard gets copies of the paths, runs them as text, and refuses only if a time has such a word.

Three other ways were thought through. Reading the column only as text loses its `DEFAULT`, `NOT NULL` and the errors of unread columns. Replacing the words within XPath cannot give both a string and NULL. A domain with an input function of its own would show in the result's type.

Each such path is evaluated twice, and a view's document is parsed twice.

A look for more of this kind found `JSON_VALUE`, `JSON_QUERY` and `JSON_TABLE` on PostgreSQL 17 and 18. Their guard saw only the document, but a path also gives its `PASSING` values, and a string with which it starts. The guard now gets copies of both, and refuses as it does for the document. A `DEFAULT` that is text gets its cast spelled out, so that the shard is told the time. `TestNoPartOfAJSONPathHidesAWordOfTheClock` covers them.

`10:00today` and `today10:00` were open too, since the patterns took a digit for part of the word and PostgreSQL does not. They now end a word at any other character than a letter.

## Test

`xml_times.sql` and `far_defaults.sql` in `test/sql/testdata`, and `test/sql/spellings_test.go`. `TestTodayBesideADigitIsTheTransactionsDay` in `test/sql` makes the day change within a transaction, by a zone whose summer time begins then. A zone with an offset in seconds was tried first, and PostgreSQL takes that for leap seconds.
