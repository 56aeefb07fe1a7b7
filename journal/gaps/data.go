package main

import (
	"crypto/md5"
	"fmt"
	"strings"
	"time"
)

const tenants, devices, people = 2000, 1000, 20000

// The tables of an issue tracker with uuid keys, a store of readings with text keys, and a social feed.
var tables = []struct{ name, key, columns, rows, index string }{
	{"plans", "", "id int PRIMARY KEY, name text", "g, 'plan ' || g FROM generate_series(0, 19) g", ""},
	{"tenants", "id", "id uuid PRIMARY KEY, plan int, name text", "md5(g::text)::uuid, g % 20, 'tenant ' || g FROM generate_series(0, 1999) g", ""},
	{"issues", "tenant", "tenant uuid, id bigint, status text, title text, cost numeric(10,2), opened timestamptz, PRIMARY KEY (tenant, id)",
		`md5(floor(2000 * (g / 200001.0) ^ 2)::text)::uuid, g, (ARRAY['open', 'done', 'late'])[g % 3 + 1], md5(g::text), g % 997 / 7.0,
		 timestamptz '2026-01-01Z' + (g * 7919::bigint % 200003) * interval '1 min' FROM generate_series(1, 200000) g`, "opened"},
	{"readings", "device", "device text, at timestamptz, kind int, value float8, PRIMARY KEY (device, at)",
		"'dev-' || g % 1000, timestamptz '2026-01-01Z' + g * interval '1 s', g % 7, g * 31 % 1009 FROM generate_series(1, 300000) g", "at"},
	{"people", "id", "id bigint PRIMARY KEY, name text, score int", "g, 'person ' || g, g % 100 FROM generate_series(0, 19999) g", "name"},
	{"follows", "follower", "follower bigint, author bigint, PRIMARY KEY (follower, author)",
		"DISTINCT g % 20000, (g::bigint * g % 20011) % 20000 FROM generate_series(1, 200000) g", "author"},
	{"posts", "author", "author bigint, id bigint, body text, PRIMARY KEY (author, id)",
		"floor(20000 * (g * 7919::bigint % 100003 / 100003.0) ^ 2), g, repeat(md5(g::text), 3) FROM generate_series(1, 100000) g", "id"},
	{"notes", "tenant", "tenant uuid, id bigint, body text, n int, PRIMARY KEY (tenant, id)", "", ""},
	{"samples", "device", "device text, at timestamptz, value float8", "", ""},
	{"changes", "tenant", "tenant uuid, id bigserial, body text, made timestamptz DEFAULT now(), PRIMARY KEY (tenant, id)", "", ""},
	{"signups", "id", "id bigserial PRIMARY KEY, name text", "", ""},
	{"forms", "id", "id bigint" + list(30, "", func(i int) string { return fmt.Sprintf(", c%d text", i) }), "", ""},
}

// scratch has the tables that are compared and emptied after a round of writes.
var scratch = []string{"notes", "samples", "forms"}

func (c *client) load() {
	for _, t := range tables {
		c.ask("DROP TABLE IF EXISTS " + t.name)
		c.create(t.name, t.key, t.columns)
		if t.rows != "" {
			c.ask("INSERT INTO " + t.name + " SELECT " + t.rows)
		}
		if t.index != "" {
			c.ask("CREATE INDEX ON " + t.name + " (" + t.index + ")")
		}
		c.ask("VACUUM ANALYZE " + t.name)
	}
}

func (c *client) create(table, key, columns string) {
	c.ask("CREATE TABLE " + table + " (" + columns + ")")
	digest := c.digest
	switch {
	case c.plain:
	case key == "":
		c.ask("SELECT create_reference_table('" + table + "')")
	default:
		c.ask("SELECT create_distributed_table('" + table + "', '" + key + "')")
	}
	c.digest = digest
}

func list(n int, separator string, item func(i int) string) string {
	return strings.Join(many(n, item), separator)
}

func many[T any](n int, item func(i int) T) []T {
	items := make([]T, n)
	for i := range items {
		items[i] = item(i)
	}
	return items
}

func (c *client) tenant() string {
	h := md5.Sum(fmt.Append(nil, c.zipf.Uint64()))
	return fmt.Sprintf("%x-%x-%x-%x-%x", h[:4], h[4:6], h[6:8], h[8:10], h[10:])
}

func (c *client) device() string { return fmt.Sprint("dev-", c.zipf.Uint64()%devices) }
func (c *client) person() int64  { return c.Int64N(people) }
func (c *client) next() int64    { c.serial++; return c.serial }
func (c *client) word() string   { return fmt.Sprintf("%016x", c.Uint64()) }
func (c *client) moment() time.Time {
	return time.Date(2026, 1, 1, 0, 0, c.IntN(290000), 0, time.UTC)
}
