package catalog

import (
	"context"
	"crypto/sha256"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// The scripts in sql define functions, views and rights. Edit them in place: whenever their text differs from
// what a shard has, they all run again, in the order of their names. A function keeps its OID, and one that they no
// longer define is dropped. A function marked :PRIVILEGED runs as the superuser, so it checks the node's token or the
// caller's rights first, and never evaluates a user's expression. The others run with their caller's rights.
// In one marked :EXACT, values and expressions print and read back alike, whatever the session has set.
// One marked :BY_INDEX plans its queries once, and for indexes: statistics on the catalogs lag far behind a migration,
// and any other scan waits for the page guard to check its file's length.
//
// Tables are made and changed in sql/steps. Each step runs once on a shard, before the scripts, so a released one
// never changes. Prepared transactions keep their locks meanwhile: a step must not alter a table that one can have used.
// That work, and whatever concerns users' objects, belongs in sluice.upgrade.
//
//go:embed sql
var scripts embed.FS

// firstStep is all that a shard without sluice.release has run.
const firstStep = "1_first.sql"

// Site is what the scripts need to know about the shard.
type Site struct {
	// Shards is how many the cluster began with. These two count only until the shard has sluice.layout.
	Shard, Shards int
	// Token opens the privileged functions, and Password is that of the default role.
	Token    []byte
	Password string
	// MakeWay, if set, is called before anything is changed. It must end any prepared change of the schema, which may hold rows that the scripts write.
	MakeWay func() error
}

// Install prepares a new shard, or brings an existing one up to this release. It needs the
// superuser. It is one transaction, so a crash leaves the shard as it was.
func Install(ctx context.Context, db *pgxpool.Pool, site Site) error {
	return pgx.BeginFunc(ctx, db, func(tx pgx.Tx) error {
		return installer{ctx, tx, site}.install()
	})
}

type installer struct {
	ctx context.Context
	tx  pgx.Tx
	Site
}

func (in installer) install() error {
	done, installed, err := in.readRelease()
	if err != nil {
		return err
	}
	steps := namesIn("sql/steps")
	for _, step := range done {
		if !slices.Contains(steps, step) {
			return fmt.Errorf("a later release of Sluice has upgraded this shard (step %s); run that release", step)
		}
	}
	code := in.read("sql/install", "layout.sql") + shardkey.SQL() + in.read("sql", namesIn("sql")...)
	digest := fmt.Sprintf("%x", sha256.Sum256([]byte(code+strings.Join(steps, " "))))
	if digest == installed {
		return nil
	}
	if in.MakeWay != nil {
		if err := in.MakeWay(); err != nil {
			return err
		}
	}

	missing := slices.DeleteFunc(slices.Clone(steps), func(step string) bool { return slices.Contains(done, step) })
	if err := in.exec(in.read("sql/install", "begin.sql") + in.read("sql/steps", missing...)); err != nil {
		return err
	}
	if err := in.define(code); err != nil {
		return err
	}
	crashpoint.Reach("install-half-done")
	if err := in.exec("UPDATE sluice.release SET steps = $1, installed = $2", steps, digest); err != nil {
		return err
	}
	if done == nil {
		if err := in.exec(in.read("sql/install", "new_shard.sql")); err != nil {
			return err
		}
	}
	return in.exec(in.read("sql/install", "end.sql"))
}

// readRelease returns the steps that the shard has run, and the digest of its scripts.
func (in installer) readRelease() (steps []string, digest string, err error) {
	var hasSchema, hasRelease bool
	err = in.tx.QueryRow(in.ctx, `SELECT to_regnamespace('sluice') IS NOT NULL, to_regclass('sluice.release') IS NOT NULL`).Scan(&hasSchema, &hasRelease)
	switch {
	case hasRelease:
		err = in.tx.QueryRow(in.ctx, `SELECT steps, installed FROM sluice.release`).Scan(&steps, &digest)
	case hasSchema:
		steps = []string{firstStep}
	}
	return steps, digest, err
}

// define runs the scripts, with each function in place of the one that was there.
func (in installer) define(code string) error {
	parsed, err := pg.Parse(code)
	if err != nil {
		return err
	}
	for _, raw := range parsed.Stmts {
		text := code[raw.StmtLocation : raw.StmtLocation+raw.StmtLen]
		if function := raw.Stmt.GetCreateFunctionStmt(); function != nil {
			err = in.replace(function, text)
		} else if view := raw.Stmt.GetViewStmt(); view != nil {
			err = in.replaceView(view.View, text)
		} else {
			err = in.exec(text)
		}
		if err != nil {
			return fmt.Errorf("%w, in: %.300s", err, strings.TrimSpace(text))
		}
	}
	return nil
}

// retireSQL renames the functions of one name that earlier transactions defined.
const retireSQL = `UPDATE pg_proc SET proname = 'retired ' || oid WHERE pronamespace = $1::text::regnamespace AND proname = $2
	AND ctid = ANY (current_setting('sluice.old_functions')::tid[])`

// replace defines a function. If its result or its parameters' names have changed, PostgreSQL wants a new one.
func (in installer) replace(function *pg.CreateFunctionStmt, text string) error {
	if !function.Replace {
		text = strings.Replace(text, "CREATE FUNCTION", "CREATE OR REPLACE FUNCTION", 1)
	}
	err := in.exec("SAVEPOINT replacing; " + text + "; RELEASE replacing")
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "42P13" {
		return err
	}
	if err := in.exec("ROLLBACK TO replacing"); err != nil {
		return err
	}
	schema, name := function.Funcname[0], function.Funcname[len(function.Funcname)-1]
	if err := in.exec(retireSQL, schema.GetString_().Sval, name.GetString_().Sval); err != nil {
		return err
	}
	return in.exec(text)
}

const retireViewSQL = `WITH retired AS (UPDATE pg_class SET relname = 'retired ' || oid WHERE oid = $1::text::regclass RETURNING reltype, relname)
	UPDATE pg_type SET typname = relname FROM retired WHERE oid = reltype`

// replaceView defines a view. One that is still there is a user's need, and makes way only if it is locked or its columns have changed.
func (in installer) replaceView(name *pg.RangeVar, text string) error {
	err := in.exec("SAVEPOINT replacing; SET LOCAL lock_timeout = '100ms'; " + strings.Replace(text, "CREATE VIEW", "CREATE OR REPLACE VIEW", 1) +
		"; SET LOCAL lock_timeout = '10s'; RELEASE replacing")
	if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != "42P16" && e.Code != "55P03" {
		return err
	}
	if err := in.exec("ROLLBACK TO replacing"); err != nil {
		return err
	}
	if err := in.exec(retireViewSQL, Name{name.Schemaname, name.Relname}.String()); err != nil {
		return err
	}
	return in.exec(text)
}

func (in installer) exec(sql string, args ...any) error {
	_, err := in.tx.Exec(in.ctx, sql, args...)
	return err
}

// namesIn lists the scripts of a directory, in order.
func namesIn(dir string) []string {
	names, _ := fs.Glob(scripts, dir+"/*.sql") // the pattern is well formed
	for i, name := range names {
		names[i] = path.Base(name)
	}
	return names
}

// read returns scripts as one text, with the site's values filled in.
func (in installer) read(dir string, names ...string) string {
	var sql strings.Builder
	for _, name := range names {
		script, _ := scripts.ReadFile(path.Join(dir, name)) // the files are embedded
		sql.Write(script)
	}
	return strings.NewReplacer(
		":PRIVILEGED", "SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET max_parallel_workers_per_gather = 0",
		":BY_INDEX", "SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET enable_bitmapscan = off SET enable_mergejoin = off",
		":EXACT", "SET datestyle = 'ISO' SET intervalstyle = 'postgres' SET timezone = 'UTC' SET extra_float_digits = 3 SET bytea_output = 'hex' SET lc_monetary = 'C' "+
			"SET xmloption = 'content' SET array_nulls = on SET standard_conforming_strings = on SET transform_null_equals = off SET quote_all_identifiers = off",
		":SHARDS", strconv.Itoa(in.Shards), ":SHARD", strconv.Itoa(in.Shard), ":FORMAT", strconv.Itoa(format),
		":SESSION_SETTINGS", sqltext.Literal("{"+strings.Join(routine.SessionSettings, ",")+"}"),
		":SETTING_MARK", sqltext.Literal(SettingMark), ":TIME_WORDS", sqltext.Literal(sqltext.TimeWords()),
		":RELOCATION_MARK", sqltext.Literal(RelocationMark), ":MAX_ANSWER", strconv.Itoa(shardwire.MaxAnswer),
		":TOKEN_HASH", fmt.Sprintf("%x", sha256.Sum256(in.Token)), ":PASSWORD", sqltext.Literal(in.Password),
	).Replace(sql.String())
}
