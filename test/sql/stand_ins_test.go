package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAParameterOfANestedDomainIsNotCut(t *testing.T) {
	s := inSchema(t, "nested")
	s.RunEach("CREATE DOMAIN words AS text[]; CREATE DOMAIN codes AS varchar(2)[]; CREATE TYPE coded AS (v codes[])",
		"CREATE TABLE lands (id serial PRIMARY KEY, v codes[], r coded); CREATE TABLE realms (LIKE lands INCLUDING ALL)",
		"CREATE TABLE notes (v codes[], r coded, id int DEFAULT pg_backend_pid())",
		"SELECT create_distributed_table('lands', 'id'), create_reference_table('realms')")
	for _, table := range []string{"lands", "realms", "notes"} {
		for _, form := range []string{
			"INSERT INTO %s (v) VALUES ($1)", "INSERT INTO %s (v) SELECT $1", "INSERT INTO %s (r) VALUES (ROW($1))",
			"INSERT INTO %s (v) SELECT $1 FROM lands LIMIT 2", "UPDATE %s SET v = $1, id = id + 100000",
		} {
			for _, declared := range []string{"(words[])", "(codes[])", ""} {
				s.Run("INSERT INTO notes (id) VALUES (1); DEALLOCATE ALL; PREPARE store %s AS %s", declared, fmt.Sprintf(form, table))
				s.Run(`EXECUTE store ('{"{AT}"}')`)
				if _, err := s.Try(`EXECUTE store ('{"{AUT}"}')`); testcluster.SQLState(err) != "22001" {
					t.Errorf("%s on %s with %q: %v", form, table, declared, err)
				}
			}
		}
	}
}

func TestADayWithAZoneInALongListIsTheTransactions(t *testing.T) {
	s := inSchema(t, "zoned")
	s.Run("CREATE TABLE days (k int, at timestamp); SELECT create_distributed_table('days', 'k')")
	// In this zone the next day begins a second after the transaction.
	zone := s.Run(`BEGIN; SELECT concat('STD0DST-24,', nth, '/', utc - utc::date + '1s', ',', nth, '/72')
		FROM date_trunc('second', now() AT TIME ZONE 'UTC') utc, int4(extract(doy FROM utc) - 1) nth`)
	s.Run("SET LOCAL TIME ZONE '%s'; SELECT pg_sleep(1)", zone)
	s.Want("t", "SELECT clock_timestamp()::date > current_date")
	for _, day := range []string{"today est", "nzdt today", "today Japan", "on monday today at allballs"} {
		s.Run("DELETE FROM days; INSERT INTO days VALUES %s (2, '%s')", strings.Repeat("(1, '2001-01-01'), ", 2000), day)
		s.Want("1", "SELECT count(*) FROM days WHERE at = current_date")
		s.Want("1", "SELECT count(*) FROM days WHERE at IN (%s '%s')", strings.Repeat("'2002-01-01', ", 2000), day)
	}
}

func TestEveryZoneOfPostgresIsToldFromProse(t *testing.T) {
	zones, _, err := cluster.Session(t, 0).Rows("SELECT abbrev FROM pg_timezone_abbrevs UNION SELECT name FROM pg_timezone_names")
	if err != nil || len(zones) < 100 {
		t.Fatal(len(zones), err)
	}
	for _, zone := range zones {
		if !sqltext.SpellsClock("today " + zone) {
			t.Errorf("timewords.txt lacks %s", zone)
		}
	}
}
