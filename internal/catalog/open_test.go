package catalog_test

import (
	"maps"
	"regexp"
	"testing"
)

// openSQL lists what an ordinary role can use in schema sluice, and that could give it more than its own rights.
// A function in SQL or PL/pgSQL without SECURITY DEFINER cannot, nor one whose first step is to check the node's token.
const openSQL = `
	SELECT proname FROM pg_proc p JOIN pg_language l ON l.oid = prolang, coalesce(pg_get_function_sqlbody(p.oid), prosrc) body
	WHERE pronamespace = 'sluice'::regnamespace AND has_function_privilege('ordinary', p.oid, 'EXECUTE') AND (prosecdef OR lanname NOT IN ('sql', 'plpgsql'))
		AND substring(body FROM '\mBEGIN\M.*') !~ '^BEGIN( ATOMIC)?\s+(PERFORM|SELECT) sluice\.authorize\((\w+\.)?token\)' IS NOT FALSE
	UNION SELECT relname FROM pg_class c WHERE relnamespace = 'sluice'::regnamespace AND relkind NOT IN ('i', 'c')
		AND (has_table_privilege('ordinary', oid, 'SELECT, INSERT, UPDATE, DELETE, TRUNCATE, REFERENCES, TRIGGER')
			OR has_any_column_privilege('ordinary', oid, 'SELECT, INSERT, UPDATE, REFERENCES'))
	UNION SELECT 'the schema' WHERE has_schema_privilege('ordinary', 'sluice', 'CREATE')`

// reasons says why each of those may be open.
var reasons = map[string]string{
	"backend_database_privilege": "it is has_database_privilege",
	"forget_prepared":            "it is DEALLOCATE of what the caller's own code has prepared",
	"use_code_path":              "it only sets the caller's own search path, from settings that pg_db_role_setting shows too",
	"backend_indexdef":           "it is pg_get_indexdef",
	"backend_functiondef":        "it is pg_get_functiondef",
	"backend_trigger_depth":      "it is pg_trigger_depth",
	"allow_calls":                "it checks the token in the expression that allows them",
	"end_calls":                  "it checks the token likewise",
	"deferred_keys":              "it tells only which of the caller's own checks are deferred",
	"attend":                     "it checks the token likewise",
	"admit_row":                  "it can only change the order of the triggers of the caller's own statement",
	"is_further_copy":            "it reads only a table's placement, and can only have the caller's own trigger wait for its turn",
	"transition_query":           "it gives only the names of a trigger's tables, which pg_trigger shows too",
	"begin_firing":               "outside a table's own triggers it can only give the caller's calls rows that it has",
	"within_statement":           "it only cuts its argument",
	"enter_block":                "it can only have the gateway set or release a savepoint of the caller's",
	"backend_nextval":            "it is nextval, which checks rights on the sequence",
	"backend_setval":             "it is setval, likewise",
	"backend_try_lock":           "it is pg_try_advisory_xact_lock",
	"backend_try_lock_shared":    "it is pg_try_advisory_xact_lock_shared",
	"backend_lock":               "it is pg_advisory_xact_lock",
	"backend_lock_shared":        "it is pg_advisory_xact_lock_shared",
	"backend_session_lock":       "it is pg_advisory_lock",
	"backend_session_try":        "it is pg_try_advisory_lock",
	"backend_unlock":             "it is pg_advisory_unlock",
	"backend_unlock_shared":      "it is pg_advisory_unlock_shared",
	"backend_unlock_all":         "it is pg_advisory_unlock_all",
	"backend_session_try_shared": "it is pg_try_advisory_lock_shared",
	"backend_pid":                "it is PostgreSQL's pg_backend_pid",
	"blocking_pids":              "pg_blocking_pids is open too",
	"cluster_locks":              "pg_locks is open too",
	"backend_setting":            "it is current_setting",
	"backend_receive_id":         "no statement can make its argument",
	"backend_reg_in":             "these are the input functions of regclass and its kin",
	"own_time_in":                "these are the input functions of dates and times",
	"plan_memory":                "it gives only the size of all plans on the caller's backend",
	"buffer_in":                  "it only fails",
	"buffer_out":                 "it only fails",
	"chars_in":                   "it converts a string",
	"chars_out":                  "it converts a string",
	"chars_text":                 "it converts a string",
	"text_chars":                 "it converts a string",
	"relabel":                    "its last argument takes the token to make",
	"make_range":                 "it is any range's constructor",
	"bar_repeat":                 "it can only have the caller's own block refused",
	"defer_closed_constraints":   "SET CONSTRAINTS ALL does as much, and it runs no user's code",
	"backend_query":              "it is PostgreSQL's current_query",
	"lock_for_insert":            "it checks the token before it locks",
	"read_stash":                 "it reads only gathered rows, by a name that cannot be guessed",
	"muted_publications":         "pg_publication is open too",
	"backend_wal_lsn":            "it is pg_current_wal_lsn",
	"backend_wal_flush_lsn":      "it is pg_current_wal_flush_lsn",
	"backend_wal_insert_lsn":     "it is pg_current_wal_insert_lsn",
	"feed_position":              "pg_current_wal_lsn gives as much",
	"replicates":                 "pg_roles shows as much",
	"pg_replication_slots":       "PostgreSQL's view is open too",
	"pg_publication_tables":      "PostgreSQL's view is open too",

	"backend_session_lock_shared": "it is pg_advisory_lock_shared",

	"library_settings":   "a call of an extension's function loads its library too",
	"changing":           "it tells of the caller's own transaction",
	"is_uncommitted":     "it tells only whether a guessed transaction is writing a row in a guessed place",
	"refuse_role_change": "it can only fail the caller's own statement",
	"commits":            "it has no rows, and its rule checks the token",
	"set_clock":          "it checks the token in the expression that sets the clock",
	"drawn_pages":        "it gives only the WAL positions of sequences that the caller's backend has used, without their names",
	"fetch_value":        "it checks that the caller has drawn from the sequence",
	"additive_columns":   "pg_seclabel shows the same",
	"prepared_xacts":     "it hides the transactions' names",
	"table_locks":        "it shows the caller's own locks, as pg_locks does",
	"claimed_as":         "pg_inherits tells as much",
	"layout":             "sluice.shard_of tells as much",
	"sequence_caches":    "pg_sequences tells as much",
	"sizes":              "pg_table_size and its kin tell as much",
}

var (
	objectInput = regexp.MustCompile(`^backend_reg[a-z]+_in$`)
	timeInput   = regexp.MustCompile(`^own_(date|time[a-z]*)_in$`)
)

func TestWhatAnOrdinaryRoleCanUseHasAReason(t *testing.T) {
	s := installed(t)
	s.Run("CREATE ROLE ordinary")
	open, _, err := s.Rows(openSQL)
	if err != nil {
		t.Fatal(err)
	}
	unused := maps.Clone(reasons)
	for _, name := range open {
		if name = timeInput.ReplaceAllString(objectInput.ReplaceAllString(name, "backend_reg_in"), "own_time_in"); reasons[name] == "" {
			t.Errorf("any role can use sluice.%s: close it, or give the reason", name)
		}
		delete(unused, name)
	}
	for name := range unused {
		t.Errorf("sluice.%s has a reason, but is not open", name)
	}
}
