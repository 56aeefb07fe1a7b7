package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/crashpoint"
)

const (
	// mixed is recorded while some indexes have been rebuilt and others not, so that no member's libraries pass for the data's.
	mixed       = "mixed"
	inDoubtPoll = 20 * time.Millisecond
)

//go:embed collations.sql
var selectSuspects string

// adoption is one run of AdoptCollations.
type adoption struct {
	ctx  context.Context
	conn *pgconn.PgConn
	// recorded is the digest of the letters as it was found, which is empty if there was none.
	recorded string
	// precaution says that no library is known to have changed.
	precaution bool
}

// AdoptCollations has a primary rebuild the indexes that other libraries built, and record its own. It needs schema sluice.
// What users' code or rows keep from being rebuilt is given up, since only a shard that serves can be mended.
func (s *Server) AdoptCollations(ctx context.Context) error {
	conn, err := s.connectTo(ctx, s.Database, "")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	letters, err := s.letters(ctx, conn)
	if err != nil {
		return err
	}
	a := adoption{ctx: ctx, conn: conn}
	if a.recorded, err = firstValue(ctx, conn, selectLetters); err != nil {
		return err
	}
	changed, err := firstValue(ctx, conn, selectChanged)
	if err != nil {
		return err
	}
	a.precaution = a.recorded == "" && changed == ""
	if err := a.run(letters); err != nil {
		return fmt.Errorf("its collation libraries differ from those that sorted the data: %w", err)
	}
	return nil
}

func (a adoption) run(letters string) error {
	if err := a.awaitResolutions(); err != nil {
		return err
	}
	otherLetters := a.recorded != letters
	suspects, err := a.ask(selectSuspects, strconv.FormatBool(otherLetters))
	if err != nil {
		return err
	}
	var indexes []string
	for _, row := range suspects {
		if name := string(row[0]); string(row[1]) == "t" {
			indexes = append(indexes, name)
		} else if err := a.checkPartition(name); err != nil {
			return err
		}
	}
	if indexes != nil {
		meanwhile := a.recorded
		if otherLetters && a.recorded != "" {
			meanwhile = mixed
		}
		if err := a.record("'"+mixed+"'", meanwhile); err != nil {
			return err
		}
	}
	for _, index := range indexes {
		if err := a.rebuild(index); err != nil {
			return err
		}
		crashpoint.Reach("index-rebuilt")
	}
	return a.record("pg_collation_actual_version(oid)", letters)
}

// awaitResolutions waits for the prepared transactions, which hold locks and may add rows or indexes.
func (a adoption) awaitResolutions() error {
	for {
		if prepared, err := a.ask("SELECT FROM pg_prepared_xacts LIMIT 1"); len(prepared) == 0 {
			return err
		}
		if !alarm.Sleep(a.ctx, inDoubtPoll) {
			return context.Cause(a.ctx)
		}
	}
}

// checkPartition fails if the data is better served by a member that has the recorded libraries.
func (a adoption) checkPartition(name string) error {
	rows, err := a.ask("SELECT sluice.has_misplaced_rows($1)", name)
	switch {
	case a.isStatements(err):
		slog.Warn("cannot check that a partition's rows still belong to it", "partition", name, "error", err)
	case err != nil || string(rows[0][0]) == "f":
		return err
	case a.recorded != "":
		return fmt.Errorf("here, rows of %s would belong to another partition", name)
	default:
		slog.Warn("some rows belong to another partition", "partition", name)
	}
	return nil
}

func (a adoption) rebuild(index string) error {
	_, err := a.ask("SELECT sluice.rebuild_index($1)", index)
	switch {
	case !a.isStatements(err):
	case a.precaution && !violatesConstraint(err):
		slog.Warn("an index stays as the earlier release built it", "index", index, "reason", err)
		return nil
	default:
		slog.Warn("cannot rebuild an index, which stays invalid until a client runs REINDEX", "index", index, "error", err)
		_, err = a.ask("SELECT sluice.give_up_index($1)", index)
	}
	return err
}

// violatesConstraint reports whether a rebuild has found rows that the index should have kept out, and so is wrong as it stands.
func violatesConstraint(err error) bool {
	e, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (e.Code == "23505" || e.Code == "23P01")
}

// isStatements reports whether an error has ended only its statement. No code tells more, since users' functions can raise any.
func (a adoption) isStatements(err error) bool {
	_, refused := errors.AsType[*pgconn.PgError](err)
	return refused && !a.conn.IsClosed()
}

// record stores an expression as the version of the collations that have changed, and the letters unless they are empty.
func (a adoption) record(version, letters string) error {
	sql := "UPDATE pg_collation SET collversion = " + version + " WHERE collversion <> pg_collation_actual_version(oid)"
	if letters != "" {
		sql += `; COMMENT ON COLLATION pg_catalog."default" IS 'database''s default collation (letters ` + letters + `)'`
	}
	_, err := query(a.ctx, a.conn, sql)
	return err
}

func (a adoption) ask(sql string, args ...string) ([][][]byte, error) {
	var values [][]byte
	for _, arg := range args {
		values = append(values, []byte(arg))
	}
	result := a.conn.ExecParams(a.ctx, sql, values, nil, nil, nil).Read()
	return result.Rows, result.Err
}
