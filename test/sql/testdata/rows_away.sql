-- A row's policies, checks and triggers go by the rows with its own shard key, wherever the statement takes it.
CREATE TABLE bans (author int PRIMARY KEY)
CREATE TABLE pages (slug text UNIQUE, author int, body text)
sluice: SELECT create_distributed_table('bans', 'author'), create_distributed_table('pages', 'author')
INSERT INTO bans VALUES (100)
INSERT INTO pages SELECT g, g, 'sound' FROM generate_series(1, 12) g
CREATE ROLE rows_away_app
GRANT rows_away_app TO CURRENT_USER
GRANT USAGE ON SCHEMA rows_away TO rows_away_app
GRANT ALL ON bans, pages TO rows_away_app
ALTER TABLE pages ENABLE ROW LEVEL SECURITY
CREATE POLICY seen ON pages FOR SELECT USING (true)
CREATE POLICY edited ON pages FOR UPDATE USING (true)
CREATE POLICY written ON pages FOR INSERT WITH CHECK (NOT EXISTS (SELECT FROM bans b WHERE b.author = pages.author))
sluice: CREATE TABLE far_slug AS SELECT min(slug) AS slug FROM pages WHERE sluice.shard_of(author) <> sluice.shard_of(100)
sluice: GRANT SELECT ON far_slug TO rows_away_app
CREATE FUNCTION edit(s text, a int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
 INSERT INTO pages VALUES (s, a, 'edited') ON CONFLICT (slug) DO UPDATE SET body = excluded.body; END $$
SET ROLE rows_away_app
refused: INSERT INTO pages SELECT slug, 100, 'spam' FROM far_slug ON CONFLICT (slug) DO UPDATE SET body = excluded.body
refused: INSERT INTO pages SELECT slug, 100, 'spam' FROM far_slug ON CONFLICT DO NOTHING
refused: WITH p AS (INSERT INTO pages SELECT slug, 100, 'spam' FROM far_slug ON CONFLICT (slug) DO UPDATE SET body = excluded.body RETURNING 1) TABLE p
refused: SELECT edit(slug, 100) FROM far_slug
error: INSERT INTO pages VALUES ('new', 100, 'spam') ON CONFLICT (slug) DO UPDATE SET body = excluded.body
INSERT INTO pages SELECT g, g, 'own' FROM generate_series(1, 14) g ON CONFLICT (slug) DO UPDATE SET body = excluded.body
SELECT edit('3', 3)
error: MERGE INTO pages p USING (VALUES ('1'), ('other')) s (slug) ON p.slug = s.slug WHEN MATCHED THEN UPDATE SET body = 'spam' WHEN NOT MATCHED THEN INSERT VALUES (s.slug, 100, 'spam')
refused: UPDATE pages SET author = 100 WHERE author <= 12
RESET ROLE
-- No policy applies to the owner.
INSERT INTO pages SELECT g, 100, 'owner' FROM generate_series(1, 6) g ON CONFLICT (slug) DO UPDATE SET body = excluded.body
SELECT * FROM pages ORDER BY author

-- A trigger gives the key, and a later one uses it.
CREATE TABLE tenants (id int PRIMARY KEY, open boolean, events int DEFAULT 0)
CREATE TABLE events (tenant int, payload jsonb)
sluice: SELECT create_distributed_table('tenants', 'id'), create_distributed_table('events', 'tenant')
INSERT INTO tenants SELECT n, n <> 5 FROM generate_series(1, 12) n
CREATE FUNCTION set_tenant() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.tenant := NEW.payload ->> 'tenant'; RETURN NEW; END $$
CREATE FUNCTION only_open() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
 UPDATE tenants SET events = events + 1 WHERE id = NEW.tenant AND open; RETURN CASE WHEN found THEN NEW END; END $$
CREATE TRIGGER a_set_tenant BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION set_tenant()
CREATE TRIGGER b_only_open BEFORE INSERT OR UPDATE ON events FOR EACH ROW EXECUTE FUNCTION only_open()
INSERT INTO events (payload) VALUES ('{"tenant": 1}')
INSERT INTO events (payload) SELECT jsonb_build_object('tenant', g) FROM generate_series(2, 12) g
INSERT INTO events SELECT g, jsonb_build_object('tenant', g) FROM generate_series(1, 6) g
SELECT tenant FROM events ORDER BY 1
UPDATE events SET tenant = tenant + 1, payload = jsonb_build_object('tenant', tenant + 1)
SELECT tenant FROM events ORDER BY 1
SELECT * FROM tenants ORDER BY 1
CREATE FUNCTION only_known() RETURNS trigger LANGUAGE plpgsql STABLE AS $$ BEGIN
 PERFORM FROM tenants WHERE id = NEW.tenant; RETURN CASE WHEN found THEN NEW END; END $$
refused: CREATE TRIGGER c_only_known BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION only_known()

-- A policy cannot judge a row that has yet to go to its key's shard.
CREATE TABLE notes (tenant int, payload jsonb)
sluice: SELECT create_distributed_table('notes', 'tenant')
CREATE TRIGGER set_tenant BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION set_tenant()
ALTER TABLE notes ENABLE ROW LEVEL SECURITY
CREATE POLICY own ON notes USING (EXISTS (SELECT FROM tenants t WHERE t.id = notes.tenant AND open))
GRANT ALL ON notes, tenants TO rows_away_app
SET ROLE rows_away_app
refused: INSERT INTO notes (payload) VALUES ('{"tenant": 1}')
refused: INSERT INTO notes VALUES (NULL, '{"tenant": 2}')
INSERT INTO notes SELECT g, jsonb_build_object('tenant', g) FROM generate_series(1, 4) g
RESET ROLE
