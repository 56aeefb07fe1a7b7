# COPY stored a default's time hours off

Found by a model testing drivers and the protocol.

## How it showed

Under DateStyle SQL in Shanghai's zone, a `tstzrange` default was stored 14 hours off.

## Cause

Shard 0 computes the defaults, and they go into the input as text. Only a bare time had a spelling that reads back; `CST` was read as Chicago.

## Fix

Any type that holds dates is spelled in ISO style.

## Cost

None.

## Test

`TestCopiedDefaultsKeepTheirValues` in `test/sql`.
