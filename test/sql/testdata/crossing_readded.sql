-- A new key is checked even if it gets the name of one that its statement drops.
CREATE TABLE authors (id int PRIMARY KEY)
CREATE TABLE editors (id int PRIMARY KEY)
CREATE TABLE posts (blog int, writer int REFERENCES authors)
sluice: SELECT create_distributed_table('authors', 'id'), create_distributed_table('editors', 'id'), create_distributed_table('posts', 'blog')
INSERT INTO authors SELECT generate_series(1, 9)
INSERT INTO editors SELECT generate_series(1, 8)
INSERT INTO posts SELECT 20 - g, g FROM generate_series(1, 9) g
error: ALTER TABLE posts DROP CONSTRAINT posts_writer_fkey, ADD FOREIGN KEY (writer) REFERENCES editors
ALTER TABLE posts DROP CONSTRAINT posts_writer_fkey, ADD FOREIGN KEY (writer) REFERENCES authors ON DELETE CASCADE
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'posts'::regclass
ALTER TABLE posts ADD FOREIGN KEY (writer) REFERENCES authors, ADD FOREIGN KEY (writer) REFERENCES editors NOT VALID, ADD FOREIGN KEY (writer) REFERENCES authors
SELECT conname, convalidated FROM pg_constraint WHERE conrelid = 'posts'::regclass
