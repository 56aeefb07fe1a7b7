# What does a statement cost between machines?

## The questions

One machine cannot answer these. A packet there costs a few microseconds, a round trip takes no time, and the hottest rows get an eighth of their load.

1. [Where does the time go](where-the-time-goes.md) with the gate that refuses any crowd, beside 4b03981b on the same machines?
2. Which packets make 5.4 for each statement, and which of them can go?
3. Why does a fifth of the members' time idle while 16 threads are ready?
4. What do smaller pools, seats, thrift, nests and convoys gain there, each by itself?
5. What do the hottest sellers cost the others, with and without additive balances?
6. Does the result serve 150,000 statements a second for ten minutes, through both kills?
