# A constant that varied read each shard's clock

**Found by** a model testing SQL.

**How it showed.** In the simple protocol, `UPDATE t SET valid = '[2020-01-02,now)'` stored another time on each shard, none of them `now()`, once the gateway had seen that statement with another constant.

**Cause.** A constant that varies becomes a parameter, which the planner does not see. Only the bare words, such as `'now'`, were kept from that. The code that cuts the rows out of a long `VALUES` had a test of its own too, which passed over text of more than 48 bytes, and over `'today UTC'`.

**Fix.** No constant that mentions such a word becomes a parameter. A long list is not abridged if it has an array, range or row of which such a word is a whole part.

**What failed.** At first any text that the planner would look at kept a list whole. A model testing the fix showed that one `'buy now'` then made a long `INSERT` 20 times slower, or fail with 54000 (`one-now-refuses-long-insert`).

**Zones.** A day with a zone was then told from prose by its spelling, so `'today est'` in a long list still read the shard's date. Taking a clock's word and any one more for a time would have brought `one-now-refuses-long-insert` back, with `'due today'`. It would also have missed `'today at 10:00 pm est'`, as did the planner's own rule of three words at most. Both now use `sqltext.SpellsClock`: text is prose if it has a word that PostgreSQL takes in no time. There are some 340 such words, and a test holds the list to the server's zones. A few prose texts, such as `'eat now'`, pass for times.

**Cost.** In the simple protocol, a statement whose text has one of those words is planned for each value of that text, also if it is prose.

**Test.** `varied_times.sql`, `TestADayWithAZoneInALongListIsTheTransactions` and `TestEveryZoneOfPostgresIsToldFromProse` in `test/sql`.
