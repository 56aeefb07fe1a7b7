-- A trigger that uses the rows of its own key finds them while its row changes shards.
CREATE TABLE clubs (id int PRIMARY KEY, name text, joined int DEFAULT 0)
CREATE TABLE members (club int, email text UNIQUE, badge text)
sluice: SELECT create_distributed_table('clubs', 'id'), create_distributed_table('members', 'club')
INSERT INTO clubs SELECT g, 'club ' || g FROM generate_series(1, 20) g
CREATE FUNCTION badge() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  UPDATE clubs SET joined = joined + 1 WHERE id = new.club RETURNING name INTO new.badge; RETURN new; END $$
CREATE TRIGGER badge BEFORE INSERT OR UPDATE ON members FOR EACH ROW EXECUTE FUNCTION badge()
INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 8) g
UPDATE members SET club = 9 WHERE email = 'm1' RETURNING *
UPDATE members SET club = club + 10 RETURNING *
UPDATE members SET email = upper(email) RETURNING *
INSERT INTO members VALUES (3, 'M2'), (4, 'M3') ON CONFLICT (email) DO UPDATE SET club = excluded.club RETURNING *
TABLE members
TABLE clubs
