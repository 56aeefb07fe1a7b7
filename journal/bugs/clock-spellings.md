# Rare spellings of now read a shard's clock

Found by a model reproducing what the journal had admitted.

## How it showed

`XMLTABLE` read `&#110;ow` as the shard's time. An interval of exactly 24 hours, selected into a `time` variable, became `24:00` and not `00:00`.

## Cause

The guard looked at the XML as it was written. A guarded `INTO` passes values on as text, where that interval and that time look the same.

## Fix

The guard also looks at the document with its characters decoded, and without comments and CDATA marks. `24:00:00` is refused in such an `INTO`, as longer intervals were.

## Cost

The time `24:00` is refused there too. Still open are `10:00today`, a word that XML tags or an XPath expression put together, and `now` after a rare zone's name.

## Test

`test/sql/testdata/far_defaults.sql`.
