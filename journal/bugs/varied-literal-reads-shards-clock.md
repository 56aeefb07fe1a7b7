# A constant that varied read each shard's clock

**Found by** a model testing SQL.

**How it showed.** In the simple protocol, `UPDATE t SET valid = '[2020-01-02,now)'` stored another time on each shard, none of them `now()`, once the gateway had seen that statement with another constant.

**Cause.** A constant that varies becomes a parameter, which the planner does not see. Only the bare words, such as `'now'`, were kept from that. The code that cuts the rows out of a long `VALUES` had a test of its own too, which passed over text of more than 48 bytes, and over `'today UTC'`.

**Fix.** No constant that mentions such a word becomes a parameter. A long list is not abridged if it has one that the planner would look at, unless that is a long JSON object.

**Cost.** In the simple protocol, a statement whose text has one of those words is planned for each value of that text, also if it is prose. A long `VALUES` with a phrase such as `'buy now'` is planned whole.

**Test.** `varied_times.sql` in `test/sql`.
