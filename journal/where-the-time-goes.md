# Where does the time go at full size?

## The questions

One machine cannot answer these. There a round trip takes microseconds, links need no TLS, and the hottest rows get an eighth of their load.

1. At 150,000 statements/s on 160 cores, how do the machines divide their time, and how far is that from the hardware's limit?
2. What is the highest rate that holds, and at what rate does the cluster saturate?
3. What do the two kills cost, and why?
4. Which transactions and machines are last, and why?
