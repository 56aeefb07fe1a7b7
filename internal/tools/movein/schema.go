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

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/internal/sqltext"
)

var (
	//go:embed roles.sql
	rolesSQL string
	//go:embed obstacles.sql
	obstaclesSQL string
)

// ownersSQL gives objects back to the roles that come along. A column's sequence follows its table.
const ownersSQL = `SELECT format('ALTER %s %s OWNER TO %I', replace(replace(type, 'statistics object', 'statistics'), 'composite ', ''), identity, rolname)
	FROM pg_shdepend s JOIN pg_roles r ON r.oid = refobjid JOIN pg_database d ON d.oid = dbid, pg_identify_object(classid, objid, 0)
	WHERE deptype = 'o' AND datname = current_database() AND NOT rolsuper AND identity !~ '^pg_temp' AND type NOT IN ('extension', 'default acl', 'publication', 'large object')
		AND NOT EXISTS (SELECT FROM pg_depend p WHERE (p.classid, p.objid, p.objsubid) = (s.classid, s.objid, 0) AND (p.deptype IN ('e', 'i') OR p.deptype = 'a' AND type = 'sequence'))
	ORDER BY type <> 'schema', objid`

// script has the statements that make the schema, before and after the rows.
type script struct {
	Roles, Before, After []string
	leftBehind           []string
}

func (j *job) readRoles(ctx context.Context) (statements, leftBehind []string, err error) {
	lines, err := j.old.texts(ctx, rolesSQL)
	n := len(slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return strings.HasPrefix(line, "left behind") }))
	return lines[:n], lines[n:], err
}

func (j *job) readScript(ctx context.Context) (s script, err error) {
	s.Roles, s.leftBehind, err = j.readRoles(ctx)
	before, err1 := j.dump(ctx, "pre-data")
	after, err2 := j.dump(ctx, "post-data")
	owners, err3 := j.old.qualified(ctx, ownersSQL)
	reset := []string{"RESET ALL"}
	// The first suspension is for forced row security, and the second for the triggers that are made after the rows.
	suspend := []string{"SELECT sluice.suspend_triggers(true)"}
	s.Before = slices.Concat(s.Roles, before, reset, split(j.Placement), suspend)
	s.After = slices.Concat(after, owners, reset, suspend, []string{"ANALYZE"})
	return s, cmp.Or(err, err1, err2, err3)
}

var (
	psqlGuard     = regexp.MustCompile(`(?m)^\\(un)?restrict \w{63}$`)
	defaultsOwner = regexp.MustCompile(`^ALTER DEFAULT PRIVILEGES FOR ROLE (("[^"]*")+|\S+)`)
	authorization = regexp.MustCompile(`^(RE)?SET SESSION AUTHORIZATION`)
	// setting matches the statements that change only the session.
	setting = regexp.MustCompile(`(?i)^(SET|RESET|SELECT pg_catalog.set_config)\b`)
)

func (j *job) dump(ctx context.Context, section string) (statements []string, err error) {
	superusers, err := j.old.texts(ctx, "SELECT quote_ident(rolname) FROM pg_roles WHERE rolsuper")
	if err != nil {
		return nil, err
	}
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, j.PgDump, "--section="+section, "--no-owner", "--no-publications", "--no-subscriptions", "--no-tablespaces",
		"--encoding=UTF8", "--exclude-schema=sluice_import", "--no-password", "--dbname="+j.From)
	command.Stderr = &complaint
	out, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %s", j.PgDump, err, &complaint)
	}
	for _, text := range split(psqlGuard.ReplaceAllString(string(out), "")) {
		if m := defaultsOwner.FindStringSubmatch(text); m != nil && slices.Contains(superusers, m[1]) {
			text = "ALTER DEFAULT PRIVILEGES" + text[len(m[0]):]
		}
		if !strings.Contains(text, "EVENT TRIGGER sluice_import_") {
			statements = append(statements, text)
		}
	}
	return statements, nil
}

// split returns a text's statements, without the comments before them.
func split(text string) (statements []string) {
	for part := range sqltext.Split(text).All {
		statements = append(statements, part.Text[sqltext.Scan(part.Text, 0).Start:])
	}
	return statements
}

// check lists all obstacles, and fails if there is one.
func (j *job) check(ctx context.Context) error {
	obstacles, err := j.old.texts(ctx, obstaclesSQL)
	if err != nil {
		return err
	}
	present, err := j.cluster.texts(ctx, "SELECT format('the cluster must be empty, and has %I.%I', nspname, relname)"+relationsSQL+" AND relkind IN ('r', 'p') LIMIT 1")
	if err != nil {
		return err
	}
	s, err := j.readScript(ctx)
	if obstacles = append(obstacles, present...); err == nil && len(present) == 0 {
		var refused []string
		refused, err = j.rehearse(ctx, slices.Concat(s.Before, s.After))
		obstacles = append(obstacles, refused...)
	}
	for _, line := range s.leftBehind {
		j.say("%s", line)
	}
	for _, line := range obstacles {
		j.say("obstacle: %s", line)
	}
	if err == nil && len(obstacles) > 0 {
		err = errors.New("there are obstacles, so nothing was changed")
	}
	return err
}

// rehearse returns what the cluster says against statements, and undoes the others.
func (j *job) rehearse(ctx context.Context, statements []string) (refusals []string, err error) {
	err = j.cluster.run(ctx, "BEGIN")
	for i := 0; err == nil && i < len(statements); i++ {
		err = j.cluster.run(ctx, "SAVEPOINT s", statements[i], "RELEASE s")
		if err != nil && !passes(err) {
			refusals = append(refusals, refusal(statements[i], err).Error())
			err = j.cluster.run(ctx, "ROLLBACK TO s", "RELEASE s")
		}
	}
	return refusals, errors.Join(err, j.cluster.run(ctx, "ROLLBACK"))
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
		case i >= j.state.Done:
			err = cluster.run(ctx, fmt.Sprintf("RESET SESSION AUTHORIZATION; UPDATE sluice_import.state SET done = %d; %s; %s", i+1, grantor, statement))
			j.progress("%d of %d statements", i+1, len(statements))
		}
		if err != nil {
			return refusal(statement, err)
		}
	}
	return nil
}
