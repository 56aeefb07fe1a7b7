// Package claims checks what the planner says of a statement against the locks that PostgreSQL takes for it.
//
// Shards trust that claim, and a wrong one shows in an answer only beside the right concurrent commit. So the statement
// runs on a plain PostgreSQL that has the cluster's schema and all its rows, where each table that it uses stays locked.
package claims

import (
	"errors"
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Auditor follows a cluster's schema. It is for one goroutine.
type Auditor struct {
	t       testing.TB
	backend testcluster.Session
	known   *catalog.Catalog
}

// NewAuditor returns an Auditor for a cluster of so many shards.
func NewAuditor(t testing.TB, cluster *testcluster.Cluster, shards int) *Auditor {
	return &Auditor{t, Backend(t, cluster), catalog.New(0, shards, catalog.Contents{Prover: confine.Prover{}})}
}

// Backend opens a superuser's session on shard 0's PostgreSQL.
func Backend(t testing.TB, cluster *testcluster.Cluster) testcluster.Session {
	user := url.UserPassword("postgres", cluster.Secret.Password("replication"))
	return testcluster.Dial(t, fmt.Sprintf("postgres://%s@%s/sluice?sslmode=disable", user, cluster.Primary(t, 0).PostgresAddr))
}

// Lock is on a user's table or, without one, advisory.
type Lock struct{ Schema, Table, Mode string }

// Watch calls run, which runs sql on conn, and fails the test unless the claim covers the locks that this adds. It returns those.
// Outside a block it supplies one, so run must not be for a statement that fails at its commit.
func (a *Auditor) Watch(conn *pgconn.PgConn, sql string, run func()) []Lock {
	a.t.Helper()
	query := a.plan(conn, sql)
	if query == nil {
		run()
		return nil
	}
	if conn.TxStatus() == 'I' {
		a.ask(conn, "BEGIN")
		defer a.ask(conn, "COMMIT")
	}
	held := a.locks(conn)
	if run(); conn.TxStatus() != 'T' {
		return nil
	}
	var added []Lock
	for lock := range a.locks(conn) {
		if !held[lock] {
			added = append(added, lock)
		}
	}
	if err := a.check(query, added); err != nil {
		a.t.Errorf("%.2000s\nclaims %+v, but\n%v", sql, query.Access, err)
	}
	return added
}

// plan returns nil for all but a query or write that the planner takes.
func (a *Auditor) plan(conn *pgconn.PgConn, sql string) *plan.Query {
	if conn.TxStatus() == 'E' || strings.Contains(sql, "pg_get_viewdef") { // which locks the view's tables, and reads no rows
		return nil
	}
	var err error
	a.known, err = a.known.Apply([]byte(a.backend.Run("SELECT sluice.changes(%d)", a.known.Revision())), false)
	testcluster.Check(a.t, err)
	p, err := plan.New(a.known, a.known.Path("", string(a.ask(conn, "SHOW search_path")[0][0])), sql)
	if err != nil {
		return nil
	}
	query, _ := p.Statement.(*plan.Query)
	// Only the session's own catalog shows its temporary tables and uncommitted DDL.
	if query == nil || conn.TxStatus() == 'T' && a.ask(conn, changesSchema) != nil {
		return nil
	}
	return query
}

// The search path may hide any built-in name.
const (
	ownLocks      = `pg_catalog.pg_locks WHERE pid OPERATOR(pg_catalog.=) pg_catalog.pg_backend_pid()`
	changesSchema = `SELECT FROM ` + ownLocks + ` AND mode OPERATOR(pg_catalog.=) 'AccessExclusiveLock'`
	listLocks     = `SELECT nspname, relname, mode FROM (SELECT * FROM ` + ownLocks + `) l
		LEFT JOIN pg_catalog.pg_class c ON c.oid OPERATOR(pg_catalog.=) relation LEFT JOIN pg_catalog.pg_namespace n ON n.oid OPERATOR(pg_catalog.=) relnamespace
		WHERE locktype OPERATOR(pg_catalog.=) 'advisory' OR relation OPERATOR(pg_catalog.>=) 16384 AND relkind OPERATOR(pg_catalog.=) ANY ('{r, p, m}')`
)

func (a *Auditor) locks(conn *pgconn.PgConn) map[Lock]bool {
	held := map[Lock]bool{}
	for _, row := range a.ask(conn, listLocks) {
		held[Lock{string(row[0]), string(row[1]), string(row[2])}] = true
	}
	return held
}

func (a *Auditor) ask(conn *pgconn.PgConn, sql string) [][][]byte {
	results, err := conn.Exec(a.t.Context(), sql).ReadAll()
	testcluster.Check(a.t, err)
	return results[0].Rows
}

func (a *Auditor) check(query *plan.Query, locks []Lock) (err error) {
	claim := query.Access
	fail := func(lock Lock, what string) {
		err = errors.Join(err, fmt.Errorf("its %s on %q %s", lock.Mode, lock.Table, what))
	}
	var read shardwire.Tables
	for _, lock := range locks {
		// Each call makes a claim of its own, as a client's statement would. What is left must be the statement's.
		if query.Calls && (lock.Table == "" || query.Called.Meets(a.root(lock))) {
			continue
		}
		if query.Effect == shardwire.Reads && lock.Mode != "AccessShareLock" {
			fail(lock, "is more than a read takes")
		}
		if lock.Table == "" || !strings.HasPrefix(lock.Mode, "Row") && lock.Mode != "AccessShareLock" {
			if claim.Lockless() || claim.Shares() && lock.Table != "" {
				fail(lock, "would go unseen")
			}
			continue
		}
		table := a.root(lock)
		// A write takes weaker locks on its own table too, as to find a row's partition. So does a foreign key's check.
		own := claim.Writes.With(claim.Refers)
		covered := map[string]shardwire.Tables{"AccessShareLock": claim.Reads.With(own), "RowShareLock": claim.Locks.With(own), "RowExclusiveLock": claim.Writes}
		if claim.Proved() && !covered[lock.Mode].Meets(table) {
			fail(lock, "is not covered")
		}
		if claim.Blind() && !own.Meets(table) {
			fail(lock, "needs a snapshot")
		}
		if !claim.Refers.Meets(table) && !read.Meets(table) {
			if claim.Pointed() && read != "" {
				fail(lock, "is on a second table")
			}
			read.Add(table)
		}
	}
	return err
}

// root returns the table that a lock counts for.
func (a *Auditor) root(lock Lock) shardwire.Tables {
	r := a.known.Relation(nil, lock.Schema, lock.Table)
	if r == nil {
		return shardwire.UnknownTables
	}
	for r.Parent != 0 {
		r = a.known.RelationByOID(r.Parent)
	}
	return shardwire.Table(r.OID)
}
