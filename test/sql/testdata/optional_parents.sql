-- A key whose action takes its child's shard key away moves the child.
CREATE TABLE users (id int PRIMARY KEY, name text)
CREATE TABLE drafts (id int PRIMARY KEY, user_id int REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE)
CREATE TABLE products (id int PRIMARY KEY, price int)
sluice: SELECT create_distributed_table('users', 'id'), create_distributed_table('drafts', 'user_id'), create_reference_table('products')
INSERT INTO users SELECT generate_series(1, 12)
INSERT INTO drafts SELECT g, g % 8 + 1 FROM generate_series(1, 16) g
error: INSERT INTO drafts VALUES (20, 99)
DELETE FROM users WHERE id < 5
UPDATE users SET id = id + 20 WHERE id IN (5, 6)
BEGIN ISOLATION LEVEL REPEATABLE READ
DELETE FROM users WHERE id = 7
SELECT id FROM drafts WHERE user_id IS NULL
COMMIT
SELECT * FROM drafts d LEFT JOIN users u ON u.id = d.user_id

-- A reference table refers to a distributed one.
INSERT INTO products SELECT generate_series(1, 4)
ALTER TABLE products ADD added_by int REFERENCES users
UPDATE products SET added_by = id + 8 WHERE id < 4
error: UPDATE products SET added_by = 99 WHERE id = 1
error: INSERT INTO products VALUES (5, 0, 12), (6, 0, 99)
INSERT INTO products VALUES (5, 0, 12)
error: DELETE FROM users WHERE id = 9
error: UPDATE users SET id = 40 WHERE id = 10
error: ALTER TABLE products ADD FOREIGN KEY (id) REFERENCES users
refused: ALTER TABLE products ADD owner int REFERENCES users ON DELETE CASCADE
BEGIN
DELETE FROM products WHERE id = 1
DELETE FROM users WHERE id = 9
COMMIT
SELECT * FROM products p JOIN users u ON u.id = p.added_by

-- Either table may be placed first, with its rows.
CREATE TABLE brands (id int PRIMARY KEY)
CREATE TABLE labels (brand int REFERENCES brands, owner int REFERENCES users)
INSERT INTO brands SELECT generate_series(1, 9)
INSERT INTO labels SELECT id, 10 + id % 3 FROM brands
sluice: SELECT create_reference_table('labels')
sluice: SELECT create_distributed_table('brands', 'id')
error: DELETE FROM brands WHERE id = 4
error: INSERT INTO labels VALUES (10, 10)
SELECT * FROM labels JOIN brands ON id = brand
