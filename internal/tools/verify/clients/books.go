package clients

import (
	"fmt"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// Stored code keeps books across shards. A function posts a transfer's legs, a trigger copies each to
// the transfer's own shard, and a deferred trigger turns down a transfer whose legs do not add up to zero.

var bookTables = []drive.Table{
	{Name: "verify_legs", Key: "account", Columns: "account bigint NOT NULL, transfer bigint NOT NULL, amount bigint NOT NULL"},
	{Name: "verify_postings", Key: "transfer", Columns: "transfer bigint NOT NULL, amount bigint NOT NULL"},
}

var bookCode = []string{
	"CREATE INDEX ON verify_legs (transfer)",
	`CREATE OR REPLACE FUNCTION verify_post(number bigint, payer bigint, payee bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO verify_legs VALUES (payer, number, -1);
		BEGIN
			INSERT INTO verify_legs VALUES (payer + payee, number, 7);
			RAISE no_data_found;
		EXCEPTION WHEN no_data_found THEN
			INSERT INTO verify_legs VALUES (payee, number, 1);
		END;
	END $$`,
	`CREATE OR REPLACE FUNCTION verify_copy_leg() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO verify_postings VALUES (NEW.transfer, NEW.amount);
		RETURN NULL;
	END $$`,
	"CREATE TRIGGER copy AFTER INSERT ON verify_legs FOR EACH ROW EXECUTE FUNCTION verify_copy_leg()",
	`CREATE OR REPLACE FUNCTION verify_balance_legs() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF (SELECT sum(amount) FROM verify_legs WHERE transfer = NEW.transfer) <> 0 THEN
			RAISE check_violation;
		END IF;
		RETURN NULL;
	END $$`,
	"CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON verify_legs INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION verify_balance_legs()",
}

var selectPosted = fmt.Sprintf(" UNION ALL SELECT %d + transfer, transfer FROM verify_postings WHERE amount = 1", firstUnread)

// imbalanceSQL is zero if the legs add up, and each has its posting.
const imbalanceSQL = `(SELECT abs(coalesce(sum(amount), 0))::bigint + abs(count(*) - (SELECT count(*) FROM verify_postings)) FROM verify_legs)`

var (
	postTransfer = client.NewStatement("SELECT verify_post($1, $2, $3)")
	postLoneLeg  = client.NewStatement("INSERT INTO verify_legs VALUES ($2, $1, 2)")
)

func (w *worker) posting() (*history.Txn, step) {
	payer, payee := w.rand.Int64N(w.width), w.rand.Int64N(w.width)
	if w.rand.IntN(4) == 0 {
		t := w.newTxn("leg without its counterpart")
		t.MayViolate = "23514"
		return t, step{statement: postLoneLeg, args: []int64{t.N, payer}}
	}
	t := w.newTxn("transfer by stored code across shards")
	t.Keys = []int64{firstUnread + t.N}
	return t, step{statement: postTransfer, args: []int64{t.N, payer, payee}}
}
