-- The tables of the manual's examples: a small ticket marketplace. Load it with psql -f.

CREATE TABLE venues (id int PRIMARY KEY, city text NOT NULL);
CREATE TABLE events (id bigint PRIMARY KEY, venue_id int NOT NULL REFERENCES venues, name text NOT NULL);
CREATE TABLE listings (
    event_id bigint REFERENCES events,
    seat     int,
    price    numeric NOT NULL,
    sold     boolean NOT NULL DEFAULT false,
    PRIMARY KEY (event_id, seat)
);
CREATE TABLE accounts (id bigint PRIMARY KEY, email text NOT NULL UNIQUE, balance numeric NOT NULL);
CREATE TABLE orders (
    id         bigserial PRIMARY KEY,
    account_id bigint NOT NULL REFERENCES accounts,
    event_id   bigint NOT NULL REFERENCES events,
    total      numeric NOT NULL
);

SELECT create_reference_table('venues');
SELECT create_distributed_table('events', 'id');
SELECT create_distributed_table('listings', 'event_id');
SELECT create_distributed_table('accounts', 'id');
SELECT create_distributed_table('orders', 'account_id');

INSERT INTO venues VALUES (1, 'Leeds'), (2, 'Porto');
INSERT INTO events SELECT i, 1 + i % 2, 'Show ' || i FROM generate_series(1, 10) i;
INSERT INTO listings SELECT e, s, 20 + s FROM generate_series(1, 10) e, generate_series(1, 20) s;
INSERT INTO accounts SELECT i, 'user' || i || '@example.com', 100 FROM generate_series(1, 100) i;
INSERT INTO orders (account_id, event_id, total) SELECT 1 + i % 100, 1 + i % 10, 25 FROM generate_series(1, 200) i;
