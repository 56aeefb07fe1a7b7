-- The name of a function of scalars stands for the value, and not for a row.
CREATE TABLE tags (name text PRIMARY KEY, label text)
sluice: SELECT create_distributed_table('tags', 'name')
MERGE INTO tags USING jsonb_array_elements_text('["a", "b", "c", "d"]') AS e ON name = e WHEN NOT MATCHED THEN INSERT VALUES (e, e)
MERGE INTO tags USING unnest('{a,e,f}'::text[]) AS e (v) ON name = v WHEN MATCHED THEN UPDATE SET label = concat(e, e.*) WHEN NOT MATCHED THEN INSERT VALUES (v, e)
MERGE INTO tags USING unnest('{b,g}'::text[]) WITH ORDINALITY AS e (v) ON name = v WHEN MATCHED THEN UPDATE SET label = e::text WHEN NOT MATCHED THEN INSERT VALUES (v, e::text)
MERGE INTO tags USING unnest('{c,h}'::text[]) ON name = unnest WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (unnest, unnest)
TABLE tags
UPDATE tags SET label = e FROM jsonb_array_elements_text('["a", "b"]') AS e WHERE name = value
INSERT INTO tags SELECT e, e FROM jsonb_array_elements_text('["x", "y"]') AS e
SELECT e, count(*) FROM tags, jsonb_array_elements_text('["a", "b"]') AS e GROUP BY e
SELECT e, label FROM tags RIGHT JOIN jsonb_array_elements_text('["a", "z"]') AS e ON name = e
TABLE tags
