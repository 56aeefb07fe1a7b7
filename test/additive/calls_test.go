package additive

import "testing"

// A debt that was paid for a call, on the backend that waits in it, would be rolled back with the code's block.
func TestAnAdditionOutlastsAHandlerInCodeThatCalls(t *testing.T) {
	atEachLevel(t, func(k bank) {
		k.a.Run(`CREATE TABLE notes (id int); SELECT create_distributed_table('notes', 'id');
			CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
				PERFORM sum(balance) FROM accounts; RAISE no_data_found;
				EXCEPTION WHEN no_data_found THEN RETURN NULL; END $$;
			CREATE TRIGGER look AFTER INSERT ON notes FOR EACH ROW EXECUTE FUNCTION look()`)
		k.wantLocked(false, 7, "BEGIN", add(7, 5))
		k.a.RunEach("INSERT INTO notes VALUES (7)", "COMMIT")
		k.wantBalance(7, 5)
	})
}
