# Lookups of a few sessions were slow

Found by a model checking recorded histories.

## How it showed

16 sessions did not finish about 10,000 lookups in two minutes.

## Cause

A shard paused 50 ms after each batch of several ids, to gather many gateways' lookups. One gateway's sessions paid that too.

## Fix

The pause is 2 ms for each further gateway in the batch, up to 50 ms.

## Cost

More statements on a shard while a few gateways look up.

## Test

`TestOneGatewaysLookupsMakeNoPause`, beside `TestManyGatewaysShareTheStatementsOfTheirLookups`.
