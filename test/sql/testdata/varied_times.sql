-- A constant that reads the clock gives the transaction's time, also where others become parameters or are cut out of a long list.
CREATE TABLE t (k int PRIMARY KEY, during tstzrange, times timestamptz[])
CREATE TABLE r (LIKE t INCLUDING ALL)
sluice: SELECT create_distributed_table('t', 'k'), create_reference_table('r')
INSERT INTO t SELECT generate_series(1, 12)
INSERT INTO r TABLE t
BEGIN
UPDATE t SET during = '[2020-01-01,now)'
UPDATE t SET during = '[2020-01-02,now)'
UPDATE r SET during = '[2020-01-01,now)' WHERE k = 1
UPDATE r SET during = '[2020-01-02,now)' WHERE k = 2
INSERT INTO t VALUES (21, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-11 00:00:00+00,now}'), (22, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-12 00:00:00+00,now}'), (23, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-13 00:00:00+00,now}'), (24, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-14 00:00:00+00,now}'), (25, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-15 00:00:00+00,now}'), (26, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-16 00:00:00+00,now}'), (27, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-17 00:00:00+00,now}'), (28, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-18 00:00:00+00,now}'), (29, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-19 00:00:00+00,now}'), (30, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-20 00:00:00+00,now}'), (31, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-21 00:00:00+00,now}'), (32, NULL, '{2020-01-01 00:00:00+00,2020-01-02 00:00:00+00,2020-01-22 00:00:00+00,now}')
SELECT k, lower(during), upper(during) = now(), times[4] = now() FROM (TABLE t UNION ALL TABLE r) u
COMMIT
DROP SCHEMA varied_times CASCADE
