package movein

import (
	"bytes"
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/tools/follow"
)

//go:embed obstacles.sql
var obstaclesSQL string

// ownersSQL gives objects back to the roles that come along, and tells how a dump begins to make each. A column's sequence follows its table. What pg_database_owner has goes to that owner.
const ownersSQL = `SELECT format('ALTER %s %s OWNER TO %I', kind, identity, rolname), format('CREATE %s %s', upper(kind), split_part(identity, '(', 1))
	FROM pg_database d, LATERAL (SELECT classid, objid, refobjid FROM pg_shdepend WHERE deptype = 'o' AND dbid = d.oid
		UNION SELECT tableoid, oid, datdba FROM pg_namespace WHERE nspowner = 'pg_database_owner'::regrole) s
		JOIN pg_roles r ON r.oid = refobjid, pg_identify_object(classid, objid, 0), replace(replace(type, 'statistics object', 'statistics'), 'composite ', '') kind
	WHERE datname = current_database() AND NOT rolsuper AND type NOT IN ('extension', 'default acl', 'publication', 'large object')
		AND identity !~ '^pg_(toast_)?temp(_[0-9]+)?([.]|$)'
		AND NOT EXISTS (SELECT FROM pg_depend p WHERE (p.classid, p.objid, p.objsubid) = (s.classid, s.objid, 0) AND (p.deptype IN ('e', 'i') OR p.deptype = 'a' AND type = 'sequence'))
	ORDER BY type <> 'schema', objid`

// accessSQL lets sluice follow and compare where an owner has given up rights of its own, which a superuser did not need.
// Only a role with BYPASSRLS can compare all rows once row security is forced.
const accessSQL = `WITH relations AS (SELECT c.*, n.oid AS schema, nspowner` + relationsSQL + ` AND relkind IN ('r', 'p', 'm', 'S')),
	forced AS (SELECT * FROM relations WHERE relforcerowsecurity)
	SELECT statement FROM (
		SELECT DISTINCT 1, format('GRANT USAGE ON SCHEMA %s TO sluice', schema::regnamespace) FROM relations WHERE NOT has_schema_privilege(nspowner, schema, 'USAGE')
		UNION ALL SELECT 2, format('GRANT ALL ON %s TO sluice', oid::regclass) FROM relations
			WHERE NOT relacl @> acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner) AND NOT (SELECT rolsuper FROM pg_roles r WHERE r.oid = relowner)
		UNION ALL SELECT 3, 'CREATE ROLE ` + reader + ` BYPASSRLS' WHERE EXISTS (TABLE forced)
		UNION ALL SELECT 4, 'GRANT ` + reader + ` TO sluice' WHERE EXISTS (TABLE forced)
		UNION ALL SELECT DISTINCT 5, format('GRANT USAGE ON SCHEMA %s TO ` + reader + `', schema::regnamespace) FROM forced
		UNION ALL SELECT 6, format('GRANT SELECT ON %s TO ` + reader + `', oid::regclass) FROM forced
	) AS statements (turn, statement) ORDER BY turn, statement`

const reader = "sluice_import"

// script has the statements that make the schema, before and after the rows, and what the import has learned since.
type script struct {
	Roles         []roleLine
	Before, After []string
	// ClusterRoles are those that the cluster had at the switch.
	ClusterRoles []roleLine
	// Owners has the roles whose rights are used on some relations; see owners.go.
	Owners map[string]string
	// Accepted names the obstacles that the user has accepted.
	Accepted []string
	// Built has both sides' definitions of the objects that differed when they had just been made, as by the placement or the version.
	Built map[string][2]string
	// Settled is a position of the old server's. Before it, the stream may have changes of rows that a TRUNCATE hid from the copy.
	Settled follow.LSN
	// LeftBehind is what the import said of that when it began.
	LeftBehind []string
}

func (j *job) readScript(ctx context.Context) (s script, err error) {
	s.Roles, s.LeftBehind, err = j.readRoles(ctx)
	before, rights, err1 := j.dump(ctx, "pre-data")
	later, laterRights, err2 := j.dump(ctx, "post-data")
	owners, laterOwners, err3 := j.readOwners(ctx, texts(later))
	access, err4 := j.old.qualified(ctx, accessSQL)
	a, err5 := j.readActing(ctx)
	reset := []string{"RESET ALL"}
	placement, err6 := placementCalls(j.Placement)
	making := slices.Concat(texts(before), reset, placement)
	refreshes := slices.DeleteFunc(texts(later), func(text string) bool { return !isRefresh(text) })
	after, makers := a.asOwners(slices.DeleteFunc(later, func(s owned) bool { return isRefresh(s.text) }))
	var lend, regain []string
	if a.mark != nil && err == nil {
		making = asMaker(making)
		lend, regain, err = j.old.loans(ctx, append(makers, a.roles...), after)
	}
	// No role may log in while sluice still owns its functions.
	var bar, roles, admit []string
	for _, line := range s.Roles {
		switch {
		case line.Key == "public":
			bar = append(bar, line.Make)
		case strings.HasPrefix(line.Key, "CONNECT"):
			admit = append(admit, line.Make)
		default:
			roles = append(roles, line.Make)
		}
	}
	// The first suspension is for forced row security, and the second for the triggers that are made after the rows.
	suspend := []string{"SELECT sluice.suspend_triggers(true)"}
	s.Before = slices.Concat(a.mark, bar, roles, making, owners, lend, suspend)
	// A new owner gets all rights of the former one, so the rights come last.
	// A view's query runs as its owner, so it waits for both.
	s.After = slices.Concat(after, laterOwners, regain, admit, rights, laterRights, access, reset, suspend, refreshes, []string{"ANALYZE"})
	s.Accepted, s.Owners = j.state.Script.Accepted, a.owners
	return s, cmp.Or(err, err1, err2, err3, err4, err5, err6)
}

// placementCalls returns the statements of a placement file. They run in the import's own transaction, which they must not end.
func placementCalls(file string) (calls []string, err error) {
	for _, text := range split(file) {
		parsed, _ := sqltext.Parse(text) // the cluster reports what cannot be read
		if len(parsed) != 1 || parsed[0].Stmt.GetTransactionStmt() == nil {
			calls = append(calls, text)
			continue
		}
		switch parsed[0].Stmt.GetTransactionStmt().Kind {
		case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START, pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT, pg.TransactionStmtKind_TRANS_STMT_RELEASE, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
			calls = append(calls, text)
		default:
			return nil, fmt.Errorf("the placement file would end the import's transaction: take out %s", text)
		}
	}
	return calls, nil
}

// readOwners returns the statements of ownersSQL. An object gets its owner before any rows come, unless it is made after them.
func (j *job) readOwners(ctx context.Context, after []string) (early, late []string, err error) {
	type object struct{ Give, Make string }
	objects, err := collect(ctx, j.old, pgx.RowToStructByPos[object], ownersSQL)
	for _, o := range objects {
		if makes(after, o.Make) {
			late = append(late, o.Give)
		} else {
			early = append(early, o.Give)
		}
	}
	return early, late, err
}

// makes reports whether one of the statements begins so.
func makes(statements []string, beginning string) bool {
	return slices.ContainsFunc(statements, func(statement string) bool { return strings.HasPrefix(statement, beginning) })
}

func isRefresh(statement string) bool {
	return strings.HasPrefix(statement, "REFRESH MATERIALIZED VIEW ")
}

var (
	psqlGuard     = regexp.MustCompile(`(?m)^\\(un)?restrict \w{63}$`)
	defaultsOwner = regexp.MustCompile(`^ALTER DEFAULT PRIVILEGES FOR ROLE (("[^"]*")+|\S+)`)
	authorization = regexp.MustCompile(`^(RE)?SET (SESSION AUTHORIZATION|ROLE)`)
	// nextOwner matches the line before a dump's objects of one owner. Those for grantors have no string.
	nextOwner = regexp.MustCompile(`(?s)^SET SESSION AUTHORIZATION (?:DEFAULT|'(.*)');?$`)
	// grantee matches a dump's GRANT or REVOKE, and finds its role.
	grantee    = regexp.MustCompile(`(?s)^(?:GRANT|REVOKE) .* (?:TO|FROM) ((?:"[^"]*")+|[^\s";]+)(?: WITH GRANT OPTION)?;?$`)
	ownTrigger = regexp.MustCompile(`^(CREATE (EVENT )?TRIGGER|ALTER EVENT TRIGGER|ALTER TABLE .* ENABLE ALWAYS TRIGGER) sluice_import_`)
	// setting matches the statements that change only the session.
	setting = regexp.MustCompile(`(?i)^(SET|RESET|SELECT pg_catalog.set_config)\b`)
)

// dump returns a section's statements, with those for rights apart.
func (j *job) dump(ctx context.Context, section string) (statements []owned, rights []string, err error) {
	var owner string
	if err := j.old.QueryRow(ctx, "SELECT datdba::regrole::text FROM pg_database WHERE datname = current_database()").Scan(&owner); err != nil {
		return nil, nil, err
	}
	superusers, err := j.old.texts(ctx, "SELECT quote_ident(rolname) FROM pg_roles WHERE rolsuper")
	if err != nil {
		return nil, nil, err
	}
	tenants, err := j.old.texts(ctx, "SELECT rolname FROM pg_roles WHERE NOT rolsuper AND oid >= 16384")
	if err != nil {
		return nil, nil, err
	}
	var tenant string
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, j.PgDump, "--section="+section, "--use-set-session-authorization", "--no-publications", "--no-subscriptions", "--no-tablespaces",
		"--encoding=UTF8", "--exclude-schema=sluice_import", "--no-password", "--dbname="+j.From)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w: %s", j.PgDump, err, &complaint)
	}
	for _, text := range split(psqlGuard.ReplaceAllString(string(out), "")) {
		if m := defaultsOwner.FindStringSubmatch(text); m != nil && slices.Contains(superusers, m[1]) {
			text = "ALTER DEFAULT PRIVILEGES" + text[len(m[0]):]
		}
		switch m := grantee.FindStringSubmatchIndex(text); {
		case m != nil:
			role := text[m[2]:m[3]]
			if role == "pg_database_owner" {
				role = owner
			}
			if !slices.Contains(superusers, role) {
				rights = append(rights, text[:m[2]]+role+text[m[3]:])
			}
		case nextOwner.MatchString(text):
			if tenant = strings.ReplaceAll(nextOwner.FindStringSubmatch(text)[1], "''", "'"); !slices.Contains(tenants, tenant) {
				tenant = ""
			}
		case authorization.MatchString(text):
			rights = append(rights, text)
		case !ownTrigger.MatchString(text):
			statements = append(statements, owned{text, tenant})
		}
	}
	return statements, rights, nil
}

// split returns a text's statements, without the comments before them.
func split(text string) (statements []string) {
	for part := range sqltext.Split(text).All {
		statements = append(statements, part.Text[sqltext.Scan(part.Text, 0).Start:])
	}
	return statements
}

// obstacle is a reason not to go on. One with a Name can be accepted.
type obstacle struct{ Name, What string }

func (j *job) obstacles(ctx context.Context) ([]obstacle, error) {
	obstacles, err := collect(ctx, j.old, pgx.RowToStructByPos[obstacle], obstaclesSQL, j.state.Phase == unbegun)
	if err != nil {
		return nil, err
	}
	inexact, err1 := j.old.inexactValues(ctx)
	unable, err2 := j.unableOwners(ctx)
	return slices.Concat(obstacles, inexact, unable), cmp.Or(err1, err2)
}

var errObstacles = errors.New("there are obstacles")

// refuse lists the obstacles that have not been accepted, and fails if there is one.
func (j *job) refuse(obstacles []obstacle) (err error) {
	for _, o := range obstacles {
		switch {
		case o.Name == "":
			j.say("obstacle: %s", o.What)
		case slices.Contains(j.state.Script.Accepted, o.Name):
			continue
		default:
			j.say("obstacle: %s; or --accept '%s'", o.What, strings.ReplaceAll(o.Name, "'", `'\''`))
		}
		err = errObstacles
	}
	return err
}

// check lists all obstacles to beginning, and fails if there is one.
func (j *job) check(ctx context.Context) error {
	obstacles, err := j.obstacles(ctx)
	if err != nil {
		return err
	}
	refusals, err := j.cluster.texts(ctx, "SELECT format('the cluster must be empty, and has %I.%I', nspname, relname)"+relationsSQL+" AND relkind IN ('r', 'p') LIMIT 1")
	if err != nil {
		return err
	}
	s, err := j.readScript(ctx)
	if err == nil && len(refusals) == 0 {
		refusals, err = j.rehearse(ctx, slices.DeleteFunc(slices.Concat(s.Before, s.After), isRefresh))
	}
	for _, line := range s.LeftBehind {
		j.say("%s", line)
	}
	for _, what := range refusals {
		obstacles = append(obstacles, obstacle{What: what})
	}
	if refused := j.refuse(obstacles); refused != nil && err == nil {
		return fmt.Errorf("%w, so nothing was changed", refused)
	}
	return err
}

// rehearse returns what the cluster says against statements, and undoes the others.
func (j *job) rehearse(ctx context.Context, statements []string) (refusals []string, err error) {
	config := j.cluster.config.Copy()
	config.RuntimeParams["search_path"] = j.cluster.path // for the placement, which follows a RESET ALL
	cluster, err := connect(ctx, config)
	if err != nil {
		return nil, err
	}
	defer cluster.close()
	err = cluster.run(ctx, "BEGIN")
	for i := 0; err == nil && i < len(statements); i++ {
		err = cluster.run(ctx, "SAVEPOINT s", statements[i], "RELEASE s")
		if err != nil && !passes(err) {
			refusals = append(refusals, refusal(statements[i], err).Error())
			err = cluster.run(ctx, "ROLLBACK TO s", "RELEASE s")
		}
	}
	return refusals, errors.Join(err, cluster.run(ctx, "ROLLBACK"))
}

func refusal(statement string, err error) error {
	var advice string
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		advice = strings.TrimRight(" "+strings.TrimSpace(e.Detail+" "+e.Hint), " ")
	}
	return fmt.Errorf("%.100s: %w%s", strings.Join(strings.Fields(statement), " "), err, advice)
}

// define runs the statements that have not run yet. Each commits together with the count of those that have.
// That is written first, so that the next command waits for a statement which a dead one has left running.
func (j *job) define(ctx context.Context, statements []string) error {
	config, err := configure(j.To) // a materialized view is filled under the database's own formats
	if err != nil {
		return err
	}
	config.RuntimeParams["search_path"] = j.cluster.path // as in the rehearsal
	cluster, err := connect(ctx, config)
	if err != nil {
		return err
	}
	defer cluster.close()
	var grantor string
	for i, statement := range statements {
		switch {
		case authorization.MatchString(statement):
			grantor = statement
		case setting.MatchString(statement):
			err = cluster.run(ctx, statement)
		case i >= j.state.Done && isRefresh(statement): // another's view is filled in a transaction of its own, which may be repeated
			if err = cluster.run(ctx, fmt.Sprintf("RESET SESSION AUTHORIZATION; %sUPDATE sluice_import.state SET done = %d", j.cluster.guard, i)); err == nil {
				err = cluster.run(ctx, statement)
			}
		case i >= j.state.Done:
			err = cluster.run(ctx, fmt.Sprintf("RESET SESSION AUTHORIZATION; %sUPDATE sluice_import.state SET done = %d; %s; %s", j.cluster.guard, i+1, grantor, statement))
			j.progress("%d of %d statements", i+1, len(statements))
		}
		if err != nil {
			return refusal(statement, err)
		}
	}
	return nil
}
