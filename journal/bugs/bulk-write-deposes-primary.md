# A bulk write that filled its link deposed its primary

Found by a model testing what the manual and the journal admit.

## How it showed

A load behind 100 Mbit/s got 40001 after 7 s.

## Cause

The primary's pings queued behind its own WAL, so it seemed slower than its standbys.

## Fix

A primary does not judge its pace within 2 s of its log being too far ahead of the standbys. That load would follow it.

## Cost

A primary in a slow zone moves only once such a load has ended.

## Test

`TestPrimaryWhoseWALFillsItsLinkStays`.
