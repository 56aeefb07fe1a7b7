package sql_test

import "testing"

func TestNoZoneOrTagHidesAWordOfTheClock(t *testing.T) {
	c := inSchema(t, "hidden_words")
	c.RunEach("CREATE TYPE visit AS (note text, at timestamptz)", "CREATE TABLE given (word text); INSERT INTO given VALUES ('')")
	c.Run("CREATE VIEW marked AS SELECT at FROM given, XMLTABLE('/a' PASSING xml('<a>' || word || '</a>') COLUMNS at timestamptz PATH '.')")
	const fromXML = "SELECT at FROM marked"
	for _, word := range []string{"nzdt today", "Japan tomorrow 10:00", "10:00 hkt yesterday", "ad today"} {
		c.Run("UPDATE given SET word = '%s'", word)
		c.Fails("0A000", "SELECT ('(x,' || word || ')')::visit FROM given", fromXML,
			"SELECT json_populate_record(NULL::visit, json_build_object('at', word)) FROM given")
	}
	for _, word := range []string{"to<b/>day", "<b>n</b>ow", "n<b>o</b>w", "&#110;<b/>ow", "<b>n</b><c>ow</c>"} {
		c.Run("UPDATE given SET word = '%s'", word)
		c.Fails("0A000", fromXML)
	}
	for _, prose := range []string{"due today", "get it today", "eat now", "art today is dear", "check-in today", "item5 now"} {
		c.Run("UPDATE given SET word = '%s'", prose)
		c.Want(prose, "SELECT (('(' || word || ',2020-01-01)')::visit).note FROM given")
	}
	c.Want("2020-01-01", "SELECT at FROM XMLTABLE('/a' PASSING '<a><smokes>no</smokes><sex>w</sex><at>2020-01-01</at></a>' COLUMNS at date)")
}
