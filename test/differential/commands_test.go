package differential

import (
	"fmt"
	"slices"
	"strings"
)

// migration writes one migration, and changes its subjects as PostgreSQL will if it succeeds.
type migration struct {
	*generator
	subjects []*subject
	inCode   bool
	// offered has the columns that the present command adds if they do not exist.
	offered []field
}

// write returns a few commands as a script, a block or a function's body. All of them take effect, or none.
func (m *migration) write() string {
	form := m.IntN(10)
	m.inCode = form >= 4
	var commands []string
	if m.inCode && m.chance(35) {
		commands = append(commands, pick(m.generator, "PERFORM FROM history", "INSERT INTO history VALUES (1)"))
	}
	t := pick(m.generator, m.subjects[0], m.subjects[0], m.subjects[1], m.subjects[2], m.subjects[2], m.subjects[3])
	for range 1 + m.IntN(4) {
		if m.chance(15) {
			t = pick(m.generator, m.subjects...)
		}
		if m.chance(15) {
			commands = append(commands, "SET LOCAL "+pick(m.generator, "TimeZone = 'Asia/Tokyo'", "TimeZone = 'UTC'", "DateStyle = 'ISO, DMY'", "DateStyle = 'German'"))
		}
		commands = append(commands, m.dressed(t))
	}
	script := strings.Join(commands, "; ")
	switch form {
	case 0, 1:
		return script + "; SELECT"
	case 2, 3:
		return "BEGIN ISOLATION LEVEL " + pick(m.generator, "REPEATABLE READ", "READ COMMITTED") + "; " + script + "; COMMIT"
	case 4:
		return "CREATE OR REPLACE FUNCTION migrate() RETURNS void LANGUAGE plpgsql AS $body$ BEGIN " + script + "; END $body$; SELECT migrate()"
	}
	return "DO $body$ BEGIN " + script + "; END $body$"
}

// dressed returns a command in one of the ways that code can run it, or not run it.
func (m *migration) dressed(t *subject) string {
	if !m.inCode {
		if m.chance(6) {
			return "SAVEPOINT s; " + m.command(cloned([]*subject{t})[0]) + "; ROLLBACK TO s"
		}
		return m.command(t)
	}
	has := fmt.Sprintf("EXISTS (SELECT FROM information_schema.columns WHERE table_schema = current_schema AND table_name = '%s' AND column_name = '%s')", t.name, t.fields[0].name)
	switch m.IntN(12) {
	case 0, 1, 2:
		return "EXECUTE " + quote(m.command(t))
	case 3:
		return "IF " + has + " THEN " + m.command(t) + "; END IF"
	case 4:
		return "IF NOT " + has + " THEN " + m.command(cloned([]*subject{t})[0]) + "; END IF"
	case 5:
		return "BEGIN " + m.command(cloned([]*subject{t})[0]) + "; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END"
	}
	return m.command(t)
}

func (m *migration) command(t *subject) string {
	alter, key := "ALTER TABLE "+t.name+" ", t.fields[0].name
	index := fmt.Sprint(strings.TrimSuffix(t.name, "2"), "_i", m.IntN(2))
	switch roll := m.IntN(100); {
	case roll < 12:
		f := pick(m.generator, &t.fields[m.IntN(len(t.fields))], m.field(t))
		was := f.name
		f.name = m.freeName(t)
		return alter + "RENAME " + was + " TO " + f.name
	case roll < 17:
		if name, renamed := strings.CutSuffix(t.name, "2"); renamed {
			t.name = name
		} else {
			t.name += "2"
		}
		return alter + "RENAME TO " + t.name
	case roll < 25:
		return fmt.Sprintf("CREATE %s IF NOT EXISTS %s ON %s (%s, %s)", pick(m.generator, "INDEX", "UNIQUE INDEX"), index, t.name, m.field(t).name, key)
	case roll < 27:
		return "DROP INDEX IF EXISTS " + index
	case roll < 28 && !t.partitioned:
		return "REINDEX TABLE " + t.name
	case roll < 32 && t.partitioned:
		return pick(m.generator, alter+"DETACH PARTITION parted_low; "+alter+"ATTACH PARTITION parted_low FOR VALUES FROM (0) TO (12)",
			"CREATE TABLE IF NOT EXISTS parted_far PARTITION OF "+t.name+" DEFAULT")
	case roll < 37 && (!m.inCode || t.placement == "plain"):
		if f := m.field(t); f.name != key && !f.loose && m.chance(70) {
			return fmt.Sprintf("UPDATE %s SET %s = %s WHERE %s::int %% 2 = 0", t.name, f.name, m.value(t, f.typeName), key)
		}
		return fmt.Sprintf("DELETE FROM %s WHERE %s::int %% 11 = %d", t.name, key, m.IntN(11))
	}
	m.offered = nil
	changes := m.list(1, pick(m.generator, 1, 1, 3), func() string { return m.change(t) })
	// PostgreSQL drops columns first, wherever the command does.
	for _, offered := range m.offered {
		if !slices.ContainsFunc(t.fields, func(f field) bool { return f.name == offered.name }) {
			t.fields = append(t.fields, offered)
		}
	}
	return alter + changes
}

func (m *migration) field(t *subject) *field {
	if len(t.fields) == 1 {
		return &t.fields[0]
	}
	// The latest column is the one whose values are most at risk.
	return &t.fields[pick(m.generator, len(t.fields)-1, 1+m.IntN(len(t.fields)-1))]
}

// freeName prefers the names that other columns have just had.
func (m *migration) freeName(t *subject) string {
	for name := 'a'; ; name++ {
		if !slices.ContainsFunc(t.fields, func(f field) bool { return f.name == string(name) }) && (name >= 'p' || m.chance(80)) {
			return string(name)
		}
	}
}

// newColumns are definitions, each with the type that it gives. KEY stands for the table's key.
var newColumns = []struct {
	definition string
	field
}{
	{"int", field{typeName: "integer"}}, {"int NOT NULL DEFAULT 4", field{typeName: "integer"}}, {"level", field{typeName: "integer"}},
	{"text DEFAULT 'x'", field{typeName: "text"}}, {"int DEFAULT rate()", field{typeName: "integer"}},
	{"int DEFAULT 2 REFERENCES rates", field{typeName: "integer"}}, {"int DEFAULT (random() * 0)::int", field{typeName: "integer"}},
	{"date DEFAULT '01/02/2003'", field{typeName: "date"}}, {"text DEFAULT timestamptz '2020-01-01 20:00'::text", field{typeName: "text"}},
	{"timestamptz DEFAULT '2020-01-01 20:00'", field{typeName: "timestamp with time zone"}},
	{"int GENERATED ALWAYS AS (KEY::int * 2) STORED", field{typeName: "integer"}},
	{"serial", field{typeName: "integer", loose: true}}, {"bigserial", field{typeName: "bigint", loose: true}},
	{"int GENERATED BY DEFAULT AS IDENTITY", field{typeName: "integer", loose: true}}, {"bigint DEFAULT nextval('numbers')", field{typeName: "bigint", loose: true}},
	{"uuid DEFAULT gen_random_uuid()", field{typeName: "uuid", loose: true}}, {"stamp", field{typeName: "stamp", loose: true}},
	{"timestamptz DEFAULT now()", field{typeName: "timestamp with time zone", loose: true}},
	{"timestamptz[] DEFAULT ARRAY[CURRENT_TIMESTAMP]", field{typeName: "timestamp with time zone[]", loose: true}},
	{"timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP", field{typeName: "timestamp with time zone", loose: true}},
}

var newDefaults = map[string][]string{
	"integer": {"5", "nextval('numbers') + 1000000"}, "bigint": {"5", "nextval('numbers') + 1000000"}, "text": {"'y'", "gen_random_uuid()"},
	"date": {"'03/04/2005'", "CURRENT_DATE"}, "timestamp with time zone": {"'2005-01-01'", "CURRENT_TIMESTAMP"}, "uuid": {"gen_random_uuid()"},
}

// change returns one part of an ALTER TABLE.
func (m *migration) change(t *subject) string {
	f, key := m.field(t), t.fields[0].name
	check := fmt.Sprint("check", m.IntN(2))
	switch roll := m.IntN(100); {
	case roll < 35 || f.name == key:
		added := pick(m.generator, newColumns...)
		definition := strings.ReplaceAll(added.definition, "KEY", key)
		if m.chance(8) {
			added.name = f.name
			m.offered = append(m.offered, added.field)
			return "ADD IF NOT EXISTS " + f.name + " " + definition
		}
		added.name = m.freeName(t)
		t.fields = append(t.fields, added.field)
		if m.chance(25) && !t.partitioned {
			definition += ", ADD UNIQUE (" + added.name + ", " + key + ")"
		}
		if later := newDefaults[added.typeName]; later != nil && m.chance(25) {
			definition += ", ALTER " + added.name + " SET DEFAULT " + pick(m.generator, later...)
		}
		return "ADD " + added.name + " " + definition
	case roll < 47:
		name := f.name
		t.fields = slices.DeleteFunc(t.fields, func(other field) bool { return other.name == name })
		return "DROP " + name
	case roll < 62:
		return "ALTER " + f.name + " SET DEFAULT " + pick(m.generator, append([]string{"NULL"}, newDefaults[f.typeName]...)...)
	case roll < 67:
		return "ALTER " + f.name + pick(m.generator, " DROP DEFAULT", " SET NOT NULL", " DROP NOT NULL", " DROP IDENTITY IF EXISTS")
	case roll < 71:
		return fmt.Sprintf("DROP CONSTRAINT IF EXISTS %s, ADD CONSTRAINT %[1]s CHECK (%s::int <> %d)", check, key, pick(m.generator, 0, 0, 7))
	case roll < 75:
		return "ALTER " + key + " TYPE " + pick(m.generator, "bigint", "int", "numeric", "bigint USING "+key+" + 1")
	case f.loose && (f.typeName == "integer" || f.typeName == "bigint"):
		return "ALTER " + f.name + " TYPE bigint"
	case f.loose:
		return "ALTER " + f.name + " DROP NOT NULL"
	case roll < 82:
		f.typeName = pick(m.generator, "text", "text", map[bool]string{true: "timestamp with time zone", false: "bigint"}[f.typeName == "date"])
		return "ALTER " + f.name + " TYPE " + f.typeName
	}
	to := pick(m.generator, "integer", "text", "date", "timestamp with time zone")
	using := m.value(t, to)
	f.typeName = to
	return fmt.Sprintf("ALTER %s DROP DEFAULT, ALTER %[1]s TYPE %s USING %s", f.name, to, using)
}

// value returns an expression of a type, which reads one of the columns that both servers agree on.
func (m *migration) value(t *subject, typeName string) string {
	source := pick(m.generator, t.fields...)
	if source.loose {
		source = t.fields[0]
	}
	number := fmt.Sprintf(pick(m.generator, "(ascii(right(%s::text, 1)) %% 10)", "(length(%s::text) %% 10)", "(ascii(%s::text) %% rate())"), source.name)
	switch typeName {
	case "integer", "bigint", "level":
		return number
	case "text":
		return source.name + "::text || 'x'"
	case "date":
		return "date '02/03/2004' + " + number
	case "timestamp with time zone[]":
		return "ARRAY[date '2004-02-03' + " + number + "]::timestamptz[]"
	case "uuid":
		return "md5(" + source.name + "::text)::uuid"
	}
	return "(date '2004-02-03' + " + number + ")::timestamptz"
}
