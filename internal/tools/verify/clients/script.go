package clients

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

const (
	// malformed stands for a SQLSTATE where the replies made no sense.
	malformed = "malformed"

	cellColumns = "id, version, writer, balance"
	newVersion  = " SET version = version + 1, writer = $1, writers = writers || $1::bigint"
	update      = "UPDATE verify_cells" + newVersion
)

var (
	writeCell  = client.NewStatement(update + ", balance = balance + $2 WHERE id = $3 RETURNING " + cellColumns)
	writeThree = client.NewStatement(update + " WHERE id IN ($2, $3, $4) RETURNING " + cellColumns)
	readCell   = client.NewStatement("SELECT " + cellColumns + " FROM verify_cells WHERE id = $1")
	readRange  = client.NewStatement("SELECT " + cellColumns + " FROM verify_cells WHERE id >= $1 AND id < $2")
	sumRange   = client.NewStatement("SELECT count(*), sum(balance) FROM verify_cells WHERE id >= $1 AND id < $2")
)

// step is one statement of a script, which is one transaction or a pipeline of two.
type step struct {
	txn       *history.Txn
	statement *client.Statement
	args      []int64
	// wait ends a batch here, and pause is slept after its answer.
	wait  bool
	pause time.Duration
	// before runs ahead of the batch that this step begins.
	before func()
	// ends marks the COMMIT or ROLLBACK, or an autocommit statement.
	ends bool
	// undone marks a write that the script takes back with ROLLBACK TO.
	undone bool
	// beside lists the cells whose packed versions a write returns after its own cell.
	beside []int64
	// rows is how many rows a bulk load or a lock is for.
	rows int64
	// note completes the record of a statement that returns no cells.
	note func(*history.Statement, client.Result)
	// input is for a COPY, which is a batch of its own.
	input func([]byte) []byte
}

// play runs a script and fills in its transactions.
func (w *worker) play(conn *client.Conn, script []step) {
	for len(script) > 0 {
		n := len(script)
		if i := slices.IndexFunc(script, func(s step) bool { return s.wait }); i >= 0 {
			n = i + 1
		}
		batch := script[:n]
		if before := batch[0].before; before != nil {
			before()
		}
		for _, s := range batch {
			if s.ends && isTarget(s.txn) {
				w.committing.Store(s.txn)
			}
		}
		sent := w.Now()
		results, err := send(conn, batch)
		if err = w.noteBatch(batch, sent, results, err); err != nil {
			fail(script, n, err)
			if s := batch[0]; client.Code(err) == sqlerr.CodeRestart && s.txn.Savepoints && s.txn.Outcome == history.Aborted {
				// 40001 says that nothing is committed, even for a client that tries to carry on.
				_, _ = conn.Query(rollbackTo.String() + "; COMMIT")
			}
			_ = conn.Rollback() // a failure loses the connection, which ends the transaction too
			return
		}
		time.Sleep(batch[n-1].pause)
		script = script[n:]
	}
}

// isTarget reports whether t writes several shards, and only cells that can be read.
func isTarget(t *history.Txn) bool {
	return (len(t.Keys) > 1 || len(t.Keys) == 1 && t.Keys[0] >= firstShared) && slices.Max(t.Keys) < firstUnread
}

// noteBatch records the replies to a batch, which have just come.
func (w *worker) noteBatch(batch []step, sent history.Time, results []client.Result, err error) error {
	answered := w.Now()
	if err == nil && len(results) != len(batch) {
		err = errors.New(strconv.Itoa(len(results)) + " results for " + strconv.Itoa(len(batch)) + " statements")
	}
	for i, s := range batch {
		if s.txn.LastSent, s.txn.End = sent, answered; i >= len(results) {
			continue
		}
		w.note(s, results[i], sent, answered)
		// An autocommit statement commits at the Sync, after its own reply.
		if s.statement == client.Rollback {
			s.txn.Outcome = history.Aborted
		} else if s.ends && (err == nil || s.statement == client.Commit && results[i].Complete) {
			s.txn.Outcome = history.Committed
		}
	}
	return err
}

func send(conn *client.Conn, batch []step) ([]client.Result, error) {
	if s := batch[0]; s.input != nil {
		result, err := conn.CopyIn(s.statement.String(), s.input)
		if !result.Complete {
			return nil, err
		}
		return []client.Result{result}, err
	}
	for _, s := range batch {
		conn.Add(s.statement, s.args...)
	}
	return conn.Send()
}

// fail ends the transactions that had not committed. The first sent steps have gone to the server.
func fail(script []step, sent int, err error) {
	first := true
	for i, s := range script {
		if !s.ends || s.txn.Outcome == history.Committed {
			continue
		}
		s.txn.Outcome = history.Aborted
		if first || errors.Is(err, client.ErrLost) {
			describe(s.txn, err)
			if i < sent && (s.txn.Code == history.LostConnection || s.txn.Code == sqlerr.CodeUnknown || s.txn.Code == malformed) {
				s.txn.Outcome = history.Unknown
			}
		} else {
			s.txn.ID = "" // the server skipped it, so the session's next transaction gets this id
		}
		first = false
	}
}

func describe(t *history.Txn, err error) {
	t.Code, t.Error = malformed, err.Error()
	if e, ok := errors.AsType[*pgconn.PgError](err); errors.Is(err, client.ErrLost) {
		t.Code = history.LostConnection
	} else if ok {
		if t.Code, t.Error = e.Code, e.Message; e.Code == sqlerr.CodeUnknown {
			t.Error += ": " + e.Detail
		}
	}
}

func (w *worker) note(s step, result client.Result, sent, answered history.Time) {
	record := history.Statement{Sent: sent, Answered: answered, Complete: result.Complete, Expected: 1}
	var asked func(key int64) bool
	switch s.statement {
	case readCell, readAndDraw, readAndNotify, readShared, readCopy, readEntry, readRekeyed:
		asked = func(key int64) bool { return key == s.args[0] }
	case readPair:
		record.OneShard, record.Expected, asked = true, 2, func(key int64) bool { return slices.Contains(s.args, key) }
	case writeAndRead, writeViewed, insertDefaulted, insertStamped:
		noteBeside(s, result, record)
		fallthrough
	case writeCell, writePadded:
		record.Write, asked = true, func(key int64) bool { return key == s.args[2] }
	case writeShared:
		record.Write, asked = true, func(key int64) bool { return key == s.args[1] }
	case insertThree: // whose rows must come in the order of VALUES
		record.Write, record.Expected, asked = true, 3, func(key int64) bool { return record.Rows <= 3 && key == s.args[record.Rows] }
	case insertOne, insertRekeyed, insertInbox, insertTicket:
		record.Write, record.Rows = true, result.Count
		record.Cells = []history.Cell{{Key: s.args[1], Version: 1, Writer: int32(s.txn.N)}}
	case copyEntries:
		record.Write, record.Rows, record.Expected = true, result.Count, int64(len(s.args))
	case copyBulk, lockNone, lockByWrite, lockByRead, lockNoWait:
		record.Write, record.Rows, record.Expected = true, result.Count, s.rows
		if result.Rows = nil; !result.Complete {
			return
		}
	case readAltered:
		record.Rows, record.Expected, record.Marks = int64(len(result.Rows)), w.width, marksOf(result.Rows)
		result.Rows = nil
	case writeThree:
		record.Write, record.Expected, asked = true, 3, func(key int64) bool { return slices.Contains(s.args[1:], key) }
	case readRange:
		record.Expected, asked = s.args[1]-s.args[0], func(key int64) bool { return key >= s.args[0] && key < s.args[1] }
	case sumRange, sumBulk:
		if s.statement == sumRange {
			record.Expected = s.args[1] - s.args[0]
		} else { // the same snapshot has shown whether the load's entry is there
			record.Expected = 0
			for _, entry := range s.txn.Statements[0].Cells {
				record.Expected += s.rows * int64(entry.Version)
			}
		}
		for _, row := range result.Rows {
			record.Rows, record.Sum = record.Rows+row.Int(0), row.Int(1)
		}
		result.Rows = nil
	default:
		if s.note == nil {
			return
		}
		if record.Rows = int64(len(result.Rows)); result.Complete || record.Rows > 0 {
			s.note(&record, result)
		}
		result.Rows = nil
	}
	for _, row := range result.Rows {
		cell := cellOf(row)
		record.Rows++
		record.Sum += row.Int(3)
		switch {
		case !asked(cell.Key), s.statement == writePadded && int64(len(row.Text(4))) != s.args[3]:
			record.Misplaced++
		case slices.ContainsFunc(record.Cells, func(c history.Cell) bool { return c.Key == cell.Key }):
			record.Repeated++
		case !s.undone:
			record.Cells = append(record.Cells, cell)
		}
	}
	s.txn.Statements = append(s.txn.Statements, record)
}

func cellOf(row client.Row) history.Cell {
	return history.Cell{Key: row.Int(0), Version: int32(row.Int(1)), Writer: int32(row.Int(2))}
}

// checkNextID notes a wrong id for the transaction after t.
func checkNextID(conn *client.Conn, t *history.Txn, want string) {
	// The part before the first dash may have been renewed.
	_, want, known := strings.Cut(want, "-")
	skipped := t.ID == "" && t.Outcome != history.Committed
	t.Misnumbered = t.Code == "" && !skipped && known && !conn.Lost() && !strings.HasSuffix(string(conn.TransactionID()), "-"+want)
}

// takeID gives id to the transaction that a step ends, unless that is a lone read. It returns the session's next id.
func takeID(end step, id string) string {
	if strings.HasPrefix(end.statement.String(), "SELECT") && len(end.txn.Keys) == 0 {
		return id
	}
	end.txn.ID = id
	return nextID(id)
}

// nextID predicts the id that a session gives to its transaction after this one.
func nextID(id string) string {
	at := strings.LastIndexByte(id, '-') + 1
	n, err := strconv.ParseUint(id[at:], 10, 64)
	if err != nil {
		return ""
	}
	return id[:at] + strconv.FormatUint(n+1, 10)
}
