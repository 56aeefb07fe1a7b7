package differential

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
)

var migrations = flag.Int("migrations", 90, "migrations to generate, shared among the clusters of 1, 3 and 8 shards")

// TestMigrations changes tables that have rows. After each migration, even a failed or refused one, it compares
// every row, every copy of the reference table and each shard's definitions, and looks for each row by its key.
func TestMigrations(t *testing.T) {
	onClusters(t, "m", *migrations, func(p *pair, _ string) func(*generator, *tally) int {
		return newSite(p).round
	})
}

func newSite(p *pair) *site {
	p.both(`CREATE TABLE history (n int); CREATE SEQUENCE numbers; CREATE DOMAIN level AS int DEFAULT 7; CREATE DOMAIN stamp AS timestamptz DEFAULT CURRENT_TIMESTAMP;
		CREATE TABLE rates (n int PRIMARY KEY); INSERT INTO rates SELECT generate_series(0, 9)`)
	p.must(p.sluice, "SELECT create_reference_table('rates')")
	p.both("CREATE FUNCTION rate() RETURNS int LANGUAGE sql STABLE RETURN (SELECT max(n) FROM rates)")
	return &site{pair: p}
}

// site is a schema that migrations work on.
type site struct {
	*pair
	subjects []*subject
	// left is how many more migrations these tables get, and past has those that they have had, for reports.
	left int
	past []string
}

// subject is a table that is migrated. Its first column is its key.
type subject struct {
	oid, name, placement string
	partitioned          bool
	fields               []field
}

type field struct {
	name, typeName string
	// loose says that the column has just got numbers, times or random values, which two servers do not share.
	loose bool
}

func (s *site) rebuild() {
	s.both("DROP TABLE IF EXISTS spread, spread2, parted, parted2, parted_low, parted_high, parted_far, copied, copied2, single, single2 CASCADE")
	s.subjects = []*subject{
		{name: "spread", placement: "distributed"}, {name: "parted", placement: "distributed", partitioned: true},
		{name: "copied", placement: "reference"}, {name: "single", placement: "plain"},
	}
	const columns = "(k int PRIMARY KEY, a int, b text, c date, d timestamptz DEFAULT CURRENT_TIMESTAMP, e serial)"
	s.both(fmt.Sprintf(`CREATE TABLE spread %s; CREATE TABLE copied %[1]s; CREATE TABLE single %[1]s; CREATE TABLE parted %[1]s PARTITION BY RANGE (k);
		CREATE TABLE parted_low PARTITION OF parted FOR VALUES FROM (0) TO (12); CREATE TABLE parted_high PARTITION OF parted FOR VALUES FROM (12) TO (1000)`, columns))
	s.must(s.sluice, "SELECT create_distributed_table('spread', 'k'), create_distributed_table('parted', 'k'), create_reference_table('copied')")
	for _, t := range s.subjects {
		s.both("INSERT INTO " + t.name + " SELECT g, nullif(g % 10, 3), 'b' || g % 4, date '2024-01-02' + g, date '2023-01-02' + g, -g FROM generate_series(1, 24) g")
		t.oid = string(s.must(s.plain, "SELECT '"+t.name+"'::regclass::oid")[0][0])
	}
	s.left, s.past = 12, nil
	s.learn()
}

// learn reads the tables' names and columns from PostgreSQL. Columns that are still there stay loose.
func (s *site) learn() {
	for _, t := range s.subjects {
		had := t.fields
		t.fields = nil
		for _, row := range s.must(s.plain, "SELECT attrelid::regclass, attname, format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = "+t.oid+" AND attnum > 0 AND NOT attisdropped ORDER BY attnum") {
			loose := slices.ContainsFunc(had, func(f field) bool { return f.loose && f.name == string(row[1]) })
			t.name, t.fields = string(row[0]), append(t.fields, field{string(row[1]), string(row[2]), loose})
		}
	}
}

func (s *site) round(g *generator, seen *tally) int {
	if s.left--; s.left < 0 {
		s.rebuild()
	}
	m := &migration{generator: g, subjects: cloned(s.subjects)}
	script := statement{sql: m.write()}
	got := s.run(s.sluice, script)
	want := got
	if !got.refused() {
		want = s.run(s.plain, script)
	}
	if got.err != nil || want.err != nil {
		s.both("ROLLBACK")
	} else {
		s.subjects = m.subjects
	}
	seen.count(script, got)
	s.learn()
	d := fmt.Sprintf("Sluice:     %v\nPostgreSQL: %v", got, want)
	if got.equals(want) {
		d = s.definitionsDiffer()
	}
	for _, t := range s.subjects {
		if d == "" {
			d = s.rowsDiffer(t)
		}
	}
	rows := statement{sql: "TABLE " + s.subjects[0].name}
	seen.count(rows, s.run(s.sluice, rows))
	if d != "" {
		seen.differ(fmt.Sprintf("%s\n%s\nafter:\n\t%s", script.sql, d, strings.Join(s.past, ";\n\t")))
		s.left = 0
	} else if got.err == nil {
		s.past = append(s.past, script.sql)
	}
	return 1
}

func cloned(subjects []*subject) (copies []*subject) {
	for _, t := range subjects {
		c := *t
		c.fields = slices.Clone(t.fields)
		copies = append(copies, &c)
	}
	return copies
}

// settled has, for each type of a loose column, a value that no default gives.
var settled = map[string]string{
	"uuid": "md5(%s::text)::uuid", "timestamp with time zone": "timestamptz '2001-02-03 04:05Z' + %s::int * interval '5h'",
	"timestamp with time zone[]": "ARRAY[timestamptz '2001-02-03 04:05Z' + %s::int * interval '5h']",
	"stamp":                      "timestamptz '2001-02-03 04:05Z' + %s::int * interval '5h'",
}

// rowsDiffer compares how many values each column has. It then gives the loose ones equal values, and compares everything.
func (s *site) rowsDiffer(t *subject) string {
	key := t.fields[0].name
	var counts, settings []string
	for i, f := range t.fields {
		counts = append(counts, fmt.Sprintf("count(%s), count(DISTINCT %[1]s)", f.name))
		if t.fields[i].loose = false; f.loose {
			settings = append(settings, f.name+" = "+fmt.Sprintf(cmp.Or(settled[f.typeName], "-%s::int"), key))
		}
	}
	summary := "SELECT " + strings.Join(counts, ", ") + " FROM " + t.name
	d := s.differs(summary)
	if t.placement == "reference" {
		d = cmp.Or(d, s.copiesDiffer(t.name))
	}
	for _, f := range t.fields {
		d = cmp.Or(d, s.indexLacks(t, f))
	}
	if d == "" && settings != nil {
		s.both("UPDATE " + t.name + " SET " + strings.Join(settings, ", "))
	}
	d = cmp.Or(d, s.differs("TABLE "+t.name), s.storageDiffers(&table{name: t.name, placement: t.placement, columns: []column{{name: key}}}))
	// New rows get the defaults that the migration has left.
	insert := statement{sql: fmt.Sprintf("BEGIN; INSERT INTO %s (%s) SELECT generate_series(101, 109); %s", t.name, key, summary)}
	got, want := s.run(s.sluice, insert), s.run(s.plain, insert)
	if s.both("ROLLBACK"); d == "" && !got.equals(want) && !got.refused() {
		d = fmt.Sprintf("%v\nSluice:     %v\nPostgreSQL: %v", insert, got, want)
	}
	return d
}

// indexLacks looks one of a column's values up through any index, which must find as many rows as a scan.
func (s *site) indexLacks(t *subject, f field) string {
	for _, row := range s.must(s.sluice, fmt.Sprintf("SELECT %s, count(*) FROM %s WHERE %[1]s IS NOT NULL GROUP BY 1 ORDER BY 1 LIMIT 1", f.name, t.name)) {
		lookup := fmt.Sprintf("SET LOCAL enable_seqscan = off; SELECT count(*) FROM %s WHERE %s = %s", t.name, f.name, quote(string(row[0])))
		if found := s.must(s.sluice, lookup)[0][0]; string(found) != string(row[1]) {
			return fmt.Sprintf("%s finds %s of %s rows", lookup, found, row[1])
		}
	}
	return ""
}
