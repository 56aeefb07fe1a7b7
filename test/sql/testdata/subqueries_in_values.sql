-- Each row of a long VALUES runs its own volatile subquery.
CREATE SEQUENCE numbers
CREATE VIEW next_number AS SELECT nextval('numbers') AS n
CREATE TABLE copied (k int, n bigint)
sluice: SELECT create_reference_table('copied')
INSERT INTO copied VALUES (1, (SELECT nextval('numbers'))), (2, (SELECT nextval('numbers'))), (3, (SELECT nextval('numbers'))),
 (4, (SELECT nextval('numbers'))), (5, (SELECT nextval('numbers'))), (6, (SELECT nextval('numbers'))), (7, (SELECT nextval('numbers'))),
 (8, (SELECT nextval('numbers'))), (9, (SELECT nextval('numbers')))
SELECT k, n FROM copied ORDER BY k
CREATE TABLE spread (k int, n bigint)
sluice: SELECT create_distributed_table('spread', 'k')
INSERT INTO spread VALUES (1, (TABLE next_number)), (2, (TABLE next_number)), (3, (TABLE next_number)), (4, (TABLE next_number)),
 (5, (TABLE next_number)), (6, (TABLE next_number)), (7, (TABLE next_number)), (8, (TABLE next_number)), (9, (TABLE next_number))
SELECT k, n FROM spread ORDER BY k
