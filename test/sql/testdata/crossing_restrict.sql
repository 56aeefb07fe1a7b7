-- RESTRICT protects a row from the actions that PostgreSQL runs later, and from no others.
CREATE TABLE people (id int PRIMARY KEY)
CREATE TABLE letters (id int, sender int REFERENCES people ON DELETE RESTRICT, reader int REFERENCES people ON DELETE CASCADE)
CREATE TABLE drafts (id int, reader int REFERENCES people ON DELETE CASCADE, sender int REFERENCES people ON DELETE RESTRICT)
sluice: SELECT create_distributed_table('people', 'id'), create_distributed_table('letters', 'id'), create_distributed_table('drafts', 'id')
INSERT INTO people SELECT generate_series(1, 20)
INSERT INTO letters VALUES (31, 1, 2), (32, 3, 3)
error: DELETE FROM people WHERE id <= 2
error: DELETE FROM people WHERE id = 3
INSERT INTO drafts VALUES (33, 5, 4), (34, 6, 6), (35, 7, 7), (36, 8, 20)
error: DELETE FROM people WHERE id IN (4, 5)
DELETE FROM people WHERE id IN (6, 7, 8)
TABLE letters UNION ALL TABLE drafts
-- A second step of a cascade comes after all keys of the first, whatever their age.
CREATE TABLE desks (id int PRIMARY KEY REFERENCES people ON DELETE CASCADE)
CREATE TABLE lamps (id int, desk int REFERENCES desks ON DELETE CASCADE, keeper int REFERENCES people ON DELETE RESTRICT)
CREATE TABLE pens (id int, desk int REFERENCES desks ON DELETE RESTRICT, keeper int REFERENCES people ON DELETE CASCADE)
sluice: SELECT create_distributed_table('desks', 'id'), create_distributed_table('lamps', 'id'), create_distributed_table('pens', 'id')
INSERT INTO desks VALUES (10), (11)
INSERT INTO lamps VALUES (37, 10, 10)
INSERT INTO pens VALUES (38, 11, 11)
error: DELETE FROM people WHERE id = 10
DELETE FROM people WHERE id = 11
TABLE lamps UNION ALL TABLE pens
