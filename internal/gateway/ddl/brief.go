package ddl

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/twin"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/gateway/txn/attempt"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// This file has the transactions of a move, which may go on for hours beside a table's users, and must hardly hold them up.

const (
	// A table's users queue behind whoever waits for its lock. So no such wait is longer than briefPatience.
	briefPatience = 500 * time.Millisecond
	// A move rests for so long between two looks at those users, and for up to longestRest after it has held them up in vain.
	shortestRest, longestRest = 20 * time.Millisecond, 16 * time.Second
	// It is given up once a step has failed for outagePatience, because shards were away or overloaded.
	outagePatience = 10 * time.Minute
)

// errBehind ends a transaction that would have had its tables locked for too long.
var errBehind = errors.New("the twins have fallen behind")

func isOutage(err error) bool {
	return err != nil && (passes(err) || sqlerr.From(err).Code == sqlerr.CodeOverloaded)
}

// runParts is sendParts for a transaction that changes no schema, and whose parts say what they touch.
func (c *change) runParts(parts []txn.Statement) ([][]byte, error) {
	run, err := c.start(parts)
	if err != nil {
		return nil, err
	}
	messages, err := c.readAll(run, len(parts))
	return messages, tidy(err, false)
}

// take runs a step in a transaction that only concerns twins. Whether one has committed is no matter for the client.
func (c *change) take(step twin.Step) (more bool, err error) {
	patient := *c
	patient.Options.LockTimeout = 0
	err = c.outlast(func() error {
		return patient.onBehalf(txn.Options{Level: txn.ReadCommitted, Role: c.Options.Role}, func(own *change) (err error) {
			more, err = step(own.runParts)
			return err
		})
	})
	return more, err
}

// outlast tries work again for as long as an outage makes it fail.
func (c *change) outlast(work func() error) error {
	for began := time.Now(); ; time.Sleep(shortestRest) {
		if err := work(); !isOutage(err) {
			return err
		} else if time.Since(began) > outagePatience {
			return sqlerr.New("55000", "the rows could not be moved for %s: %s", outagePatience, sqlerr.From(err).Message)
		}
	}
}

// repeat takes a step until it leaves no more.
func (c *change) repeat(step twin.Step) error {
	for {
		if more, err := c.take(step); !more || err != nil {
			return err
		}
	}
}

// askAll is take for one statement that changes nothing. It returns each shard's rows.
func (c *change) askAll(shards []int, s shardwire.Statement) (rows [][][][]byte, err error) {
	s.Access = shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind}
	var parts []txn.Statement
	for _, shard := range shards {
		parts = append(parts, txn.Statement{Statement: s, Shard: shard, Joined: true})
	}
	err = c.repeat(func(run twin.Run) (bool, error) {
		answers, err := run(parts)
		rows = make([][][][]byte, len(answers))
		for i := 0; i < len(answers) && err == nil; i++ {
			rows[i], err = pgwire.Rows(answers[i])
		}
		return false, err
	})
	return rows, err
}

// users says whom a transaction's locks will wait for: those who use some tables, or only those who write them.
type users struct {
	shards  []int
	tables  []*catalog.Relation
	writers bool
}

// look returns a name for each of their open transactions. With clearing, it ends autovacuum's work on those tables, as a wait for a lock would.
func (c *change) look(u users, clearing bool) (names []string, err error) {
	if u.tables == nil {
		return nil, nil
	}
	var tables []catalog.Name
	for _, r := range u.tables {
		tables = append(tables, catalog.Name{Schema: r.Schema, Name: r.Name})
	}
	found, err := c.askAll(u.shards, privileged("table_users", asJSON(tables), strconv.FormatBool(u.writers), strconv.FormatBool(clearing)))
	for shard, rows := range found {
		for _, row := range rows {
			names = append(names, fmt.Sprint(shard, " ", string(row[0])))
		}
	}
	return names, err
}

// awaitCalm rests, and then waits without a lock until only young transactions use the tables. It prepares again after each pause.
func (c *change) awaitCalm(u users, rest time.Duration, deadline time.Time, prepare func() error) error {
	// seen has when each was first seen, or nothing if that was at the first look.
	var seen map[string]time.Time
	for began, logged := time.Now(), time.Now(); ; {
		if prepare != nil {
			if err := prepare(); err != nil {
				return err
			}
		}
		names, err := c.look(u, false)
		if err != nil {
			return err
		}
		calm, now := time.Since(began) >= rest, map[string]time.Time{}
		for _, name := range names {
			since, known := seen[name]
			if !known && seen != nil {
				since = time.Now()
			}
			now[name], calm = since, calm && time.Since(since) < briefPatience
		}
		switch seen = now; {
		case calm:
			_, err := c.look(u, true)
			return err
		case !deadline.IsZero() && time.Now().After(deadline):
			return errLockTimeout()
		}
		if names != nil && time.Since(logged) > longestRest {
			logged = time.Now()
			slog.Info("a change of placement waits for long transactions to end", "table", u.tables[0].QualifiedName(), "waited", time.Since(began).Round(time.Second))
		}
		pause := min(max(time.Since(began)/8, shortestRest), briefPatience/2)
		if _, err := c.askAll(first, sql("SELECT pg_catalog.pg_sleep($1)", fmt.Sprint(pause.Seconds()))); err != nil {
			return err
		}
	}
}

// hurry has the transaction's later waits for locks end after briefPatience.
func (c *change) hurry() {
	patience := min(briefPatience, cmp.Or(c.Options.LockTimeout, briefPatience))
	c.hurried = time.Now()
	c.Txn.SetLockTimeout(patience)
	c.Txn.SetSettings(c.Options.Settings.With("lock_timeout", strconv.FormatInt(patience.Milliseconds(), 10)))
}

// briefly runs a transaction that may lock tables, as the client's statement. Prepare, unless nil, comes before each try.
// Unless it has the client's id, it must be harmless to commit twice.
func (c *change) briefly(options txn.Options, u users, prepare func() error, work func(*change) error) error {
	var deadline time.Time
	options.Role, options.Settings, options.ReadOnly, options.RetryTimeout = c.Options.Role, c.Options.Settings, c.Options.ReadOnly, 2*briefPatience
	if prepare != nil && c.Options.LockTimeout > 0 { // that is no wait for a lock
		if err := prepare(); err != nil {
			return err
		}
	}
	if c.Options.LockTimeout > 0 {
		deadline = time.Now().Add(c.Options.LockTimeout)
	}
	for rest, served := time.Duration(0), time.Now(); ; {
		if err := c.awaitCalm(u, rest, deadline, prepare); err != nil {
			return err
		}
		var began time.Time
		tried := time.Now()
		err := c.onBehalf(options, func(own *change) error {
			statement := c.Statement
			statement.Txn, statement.Options = own.Txn, own.Options
			own.Statement = statement
			defer func() { options.FirstAttempt, began = own.Txn.Attempt().N+1, own.hurried }()
			return work(own)
		})
		if !began.IsZero() && u.tables != nil && (err != nil || !u.writers) {
			slog.Info("a change of placement has asked for its locks", "table", u.tables[0].QualifiedName(), "took", time.Since(began).Round(time.Millisecond), "error", err)
		}
		restart, restarts := errors.AsType[*attempt.RestartError](err)
		// One that has used up its time has met an outage. A fenced id fails at once.
		final := restarts && restart.Cause == attempt.Permanent && time.Since(tried) < options.RetryTimeout/2
		switch {
		case err == nil:
			return nil
		case errors.Is(err, errBehind), sqlerr.From(err).Code == "55P03":
			served = time.Now()
		case sqlerr.From(err).Code == sqlerr.CodeUnknown && options.ID.Session == 0:
		case final, !restarts && sqlerr.From(err).Code != sqlerr.CodeOverloaded, time.Since(served) > outagePatience:
			return err
		}
		rest = min(max(2*rest, briefPatience), longestRest)
	}
}
