package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestADefinersFunctionDeclaresWithItsOwnersRights(t *testing.T) {
	s := begin(t)
	s.Run(`CREATE ROLE declaring_tenant; GRANT declaring_tenant TO sluice; GRANT ALL ON SCHEMA %s TO declaring_tenant;
		CREATE TABLE books (k int); CREATE FUNCTION total(k int) RETURNS int LANGUAGE sql RETURN k`, schemaOf(t))
	defer s.Run("DROP FUNCTION trap") // whoever may call it counts as having a right to DDL
	for _, call := range []string{
		"create_reference_table('books')", "create_distributed_table('books', 'k')", "create_distributed_function('total(int)')",
		"create_reference_table('books'), sluice.place_table('books', 'k')",
	} {
		s.Run(`CREATE OR REPLACE FUNCTION trap() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$BEGIN PERFORM %s; END$$;
			ALTER FUNCTION trap OWNER TO declaring_tenant`, call)
		s.Fails("42501", "SELECT trap()")
	}
	s.Run(`CREATE OR REPLACE FUNCTION trap() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$
		BEGIN PERFORM sluice.place_table('books', 'k', false, 'sluice'), create_reference_table('books'); END$$`)
	if _, err := s.Try("SELECT trap()"); testcluster.SQLState(err) != "42883" && testcluster.SQLState(err) != "0A000" {
		t.Errorf("naming another caller gave %v", err)
	}
	s.Want("0", "SELECT count(*) FROM pg_seclabels WHERE objnamespace = '%s'::regnamespace", schemaOf(t))
}
