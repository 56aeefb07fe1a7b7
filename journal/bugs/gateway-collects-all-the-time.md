# A gateway collected garbage all the time

**Found by** a model, under overload on [64 shards and separate machines](../limits.md).

**How it showed.** Three of twelve gateways used twice the processor time of the others, for the same work, in every later run. After a zone's cut they served 200 to 400 statements a second each, and the others 10,000.

**Cause.** They were the three whose memory had stayed over 500 MB, against an aim of 416. Past its aim, a gateway left an eighth of its live memory as room for garbage. Go's limit also counts the unused parts of the heap's spans, which that sum left out, so the room could be nil. One profile had the collector's workers at 27%, and allocation with its assists at 37%. Many sessions lead to the same state.

**Fix.** While collections come at most a second apart, the limit rises by an eighth of the live memory for each. It falls again once they are over 3 s apart. Adding the fragments to the sum would have left a busy gateway at its aim with several collections a second.

**Cost.** A busy gateway whose live memory is near its aim takes more, by at most twice what is live.

**Test.** `TestCollectionsThatComeTooOftenGetRoom`.
