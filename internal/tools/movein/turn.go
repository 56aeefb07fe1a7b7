package movein

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/tools/client"
)

// A command's turn is an advisory lock on the old server, which the cluster does not see. A paused command or gateway can go on
// after that lock has ended. So the cluster also records whose turn it is, and each transaction that changes it locks that record first.

// lockKey is the advisory lock's, in two halves.
const lockKey = "1936487785, 1"

const turnSQL = `CREATE TABLE sluice_import.turn (holder text PRIMARY KEY); INSERT INTO sluice_import.turn VALUES ('');
	CREATE FUNCTION sluice_import.hold_turn(own text) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$BEGIN
		PERFORM FROM sluice_import.turn WHERE holder = own FOR SHARE;
		IF NOT FOUND THEN RAISE object_in_use USING MESSAGE = 'another command has its turn'; END IF;
	END$$; REVOKE ALL ON FUNCTION sluice_import.hold_turn FROM PUBLIC;`

// awaitTurn takes the lock that the command keeps. If its machine dies with data under way, keepalives alone would not end the session.
func (j *job) awaitTurn(ctx context.Context) error {
	err := j.old.run(ctx, "SET tcp_user_timeout = '45s'", "SET LOCAL lock_timeout = '5s'; SELECT pg_advisory_lock("+lockKey+")")
	if client.Code(err) != lockNotAvailable {
		return err
	}
	holders, err := j.old.texts(ctx, `SELECT format('process %s of the old server, for %s', pid, coalesce(host(client_addr), 'a local client'))
		FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE locktype = 'advisory' AND granted AND (classid, objid) = (`+lockKey+") AND datname = current_database()")
	if err != nil {
		return err
	}
	j.say("waiting for another command: %s", strings.Join(holders, ", "))
	return j.old.run(ctx, "SELECT pg_advisory_lock("+lockKey+")")
}

// claimCluster waits for the transactions of earlier commands, and makes their later ones fail.
func (j *job) claimCluster(ctx context.Context) error {
	claim, err := j.cluster.texts(ctx, "SELECT $1::text WHERE to_regclass('sluice_import.turn') IS NULL", turnSQL)
	if err != nil {
		return err
	}
	holder := rand.Text()
	j.cluster.guard = fmt.Sprintf("SELECT sluice_import.hold_turn('%s'); ", holder)
	return j.cluster.run(ctx, strings.Join(claim, "")+fmt.Sprintf("UPDATE sluice_import.turn SET holder = '%s'", holder))
}

// write is run for texts that change a side. They take effect only within the command's turn.
func (s side) write(ctx context.Context, texts ...string) error {
	for _, text := range texts {
		if err := s.run(ctx, s.guard+text); err != nil {
			return err
		}
	}
	return nil
}

// liftTime bounds each try at lifting a fence after a failure.
const liftTime = 30 * time.Second

// letWrite undoes a fence after a failure. An interrupt may have ended a connection with a commit under way, and the turn with it.
func (j *job) letWrite(ctx context.Context, leader side) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), liftTime)
	defer cancel()
	if leader.run(ctx, "ROLLBACK") == nil && leader.unfence(ctx) == nil {
		return nil
	}
	return j.letLeaderWrite(ctx)
}

// letLeaderWrite takes a new turn, and lifts the fence of whichever side leads by then. Another command may have lifted it, or switched.
func (j *job) letLeaderWrite(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), liftTime)
	defer cancel()
	j.old.close()
	j.cluster.close()
	again := &job{Options: j.Options}
	again.Action, again.Accept = liftFence, nil
	if err := again.attempt(ctx); err != nil {
		return fmt.Errorf("writes may stay stopped until the next sluice import: %w", err)
	}
	return nil
}

var errSwitchedElsewhere = errors.New("the old server has been switched to another copy of this cluster, as before a restore; --reopen lets it take writes again")

// switchedElsewhere reports whether the old server has a fence that no switch of this cluster can have left. A switch drops the slot.
func (j *job) switchedElsewhere(ctx context.Context) (bool, error) {
	fenced, err := j.old.isFenced(ctx)
	switch phase := j.state.Phase; {
	case !fenced || phase == unbegun || phase == switched || phase == returning || phase == returned:
		return false, err
	case phase != following:
		return true, nil
	}
	_, err = j.checkSlot(ctx, way{j.old, j.cluster})
	if errors.Is(err, errLostChanges) {
		return true, nil
	}
	return false, err
}
