package session

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The value does not tell whether code has made a local setting the session's.
func TestCodeSetsForTheSessionWhatWasSetLocally(t *testing.T) {
	c := connect(t, 0)
	c.Run(`create schema doors; set search_path = doors;
		create function enter(t int) returns void language plpgsql as $$begin
			if t < 0 then raise 'no such tenant'; end if;
			perform set_config('app.tenant', t::text, false); end$$;
		create function visit(t int) returns void language sql as 'select doors.enter(t)';
		create procedure second() language plpgsql as 'begin set app.tenant = 2; end';
		create function enter_if(really bool) returns void language plpgsql as $$begin
			if not really then return; end if;
			perform set_config('app.tenant', '2', false); end$$`)
	defer c.Run("drop schema doors cascade")
	for sql, want := range map[string]string{
		"select enter(2)":                  "2",
		"select * from visit(2)":           "2",
		"call second()":                    "2",
		"do 'begin perform enter(2); end'": "2",
		"select enter_if(false)":           "1",
		"select enter(2) where false":      "1",
	} {
		c.RunEach("set app.tenant = 1", "begin", "set local app.tenant = 2", sql, "commit")
		if got := c.Run("select current_setting('app.tenant')"); got != want {
			t.Errorf("after %s the tenant is %s, want %s", sql, got, want)
		}
	}
}

func TestCodeSetsUnderAConditionWhatWasSetLocally(t *testing.T) {
	c := connect(t, 0)
	c.RunEach("set app.tenant = 1", "begin", "set local app.tenant = 2", "do 'begin if true then set app.tenant = 2; end if; end'", "commit")
	testcluster.KnownBug(t, "function-sets-tenant-and-loses-it", c.Run("show app.tenant") == "1")
}
