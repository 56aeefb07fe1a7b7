package session

import (
	"strings"
	"testing"
)

// Another gateway changes a column's type. This one has the statement's old description, and has not read the schema since.
func TestParameterTypesAreThoseAtParse(t *testing.T) {
	const alter, noon = "ALTER", "2031-03-01T12:00+09"
	for name, c := range map[string]struct {
		lines []string
		want  string
	}{
		"unnamed":            {[]string{alter, "P - %s", "B - - " + noon, "DP -", "E -", "S"}, "03:00"},
		"in a block":         {[]string{"Q begin isolation level read committed; select 1", alter, "P - %s", "B - - " + noon, "E -", "S", "Q commit"}, "03:00"},
		"described":          {[]string{alter, "P n %s", "DS n", "S", "B - n " + noon, "E -", "S"}, "03:00"},
		"parsed alone":       {[]string{alter, "P n %s", "S", "B - n " + noon, "E -", "S"}, "03:00"},
		"PREPARE":            {[]string{alter, "Q prepare n as %s; execute n('" + noon + "')"}, "03:00"},
		"parsed before":      {[]string{"P n %s", "S", alter, "B - n " + noon, "E -", "S"}, "12:00"},
		"before its own DDL": {[]string{"Q prepare n as %s; alter table flights alter leaves type timestamptz; execute n('" + noon + "')"}, "12:00"},
	} {
		t.Run(name, func(t *testing.T) {
			const insert = "insert into flights values (1, $1)"
			admin, w := connect(t, 1), dial(t, cluster.DSNs()[0])
			admin.Run("create table flights (id int, leaves timestamp); select create_distributed_table('flights', 'id')")
			defer admin.Run("drop table flights")
			w.send("Q set timezone = utc")
			w.until("Z")
			for range 2 {
				w.send("P - "+insert, "B - - "+noon, "E -", "S", "Q delete from flights")
				w.expect("1", "2", "C INSERT 0 1", "Z I", "C DELETE 1", "Z I")
			}
			for _, line := range c.lines {
				switch {
				case line == alter:
					admin.Run("set timezone = utc; alter table flights alter leaves type timestamptz")
				case line[0] == 'Q' || line == "S":
					w.send(strings.Replace(line, "%s", insert, 1))
					w.until("Z")
				default:
					w.send(strings.Replace(line, "%s", insert, 1))
				}
			}
			admin.Want(c.want, "select to_char(leaves at time zone 'UTC', 'HH24:MI') from flights")
		})
	}
}
