package movein

import (
	"context"
	_ "embed"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// DDL runs code too: the constant calls of generated columns and partition keys, and the checks of domains in constants.
// See journal/bugs/import-defines-with-its-own-rights.md.

// Before there are rows, a role with no other rights makes and places everything.
const (
	maker      = "sluice_import_maker"
	hireSQL    = "CREATE ROLE " + maker + "; GRANT " + maker + " TO sluice; GRANT CREATE ON DATABASE sluice TO " + maker + "; GRANT ALL ON SCHEMA public TO " + maker
	dismissSQL = "REASSIGN OWNED BY " + maker + " TO sluice; DROP OWNED BY " + maker + "; DROP ROLE " + maker
)

// needsOperator matches statements on roles, extensions and the database, which run no role's code.
var needsOperator = regexp.MustCompile(`(?i)^((CREATE|ALTER|DROP|COMMENT ON)\s+(ROLE|USER|DATABASE|EXTENSION|PUBLICATION|DEFAULT|SCHEMA public)\b|GRANT|REVOKE|SECURITY LABEL)`)

// asMaker has that role run the statements, but for those.
func asMaker(statements []string) []string {
	all, current := split(hireSQL), "RESET ROLE"
	for _, statement := range statements {
		role := "SET ROLE " + maker
		if needsOperator.MatchString(statement) {
			role = "RESET ROLE"
		}
		if role != current {
			all, current = append(all, role), role
		}
		all = append(all, statement)
	}
	return slices.Concat(all, []string{"RESET ROLE"}, split(dismissSQL))
}

// owned is one of a dump's statements, with the owner of its object unless that is a superuser.
type owned struct{ text, owner string }

func texts(statements []owned) (all []string) {
	for _, s := range statements {
		all = append(all, s.text)
	}
	return all
}

//go:embed signs.sql
var signsSQL string

// foreignKey matches a dump's, and finds its table.
var foreignKey = regexp.MustCompile(`^ALTER TABLE (?:ONLY )?((?:"[^"]*"|[^\s"])+)\s+ADD CONSTRAINT (?:"[^"]*"|[^\s"])+ FOREIGN KEY`)

// asOwners is for the statements that follow the rows. Owners run those that may run code, and are returned too.
// PostgreSQL itself builds indexes as them, but a foreign key's first check is a query of whoever adds it.
func (a acting) asOwners(statements []owned) (all, roles []string) {
	for _, s := range statements {
		key, bare := foreignKey.FindStringSubmatch(s.text), strings.ReplaceAll(s.text, `"`, "") // pg_dump may quote other words than the server
		coded := key != nil && a.owners[key[1]] != "" || slices.ContainsFunc(a.signs, func(sign string) bool { return hasName(bare, sign) })
		if s.owner == "" || !coded || strings.HasPrefix(s.text, "COMMENT ") {
			all = append(all, s.text)
			continue
		}
		all, roles = append(all, "SET ROLE "+sqltext.Quote(s.owner), s.text, "RESET ROLE"), append(roles, s.owner)
	}
	return all, roles
}

// hasName reports whether a text has a name, other than as the start of a longer one.
func hasName(text, name string) bool {
	return slices.ContainsFunc(strings.Split(text, name)[1:], func(rest string) bool { return !longerName.MatchString(rest) })
}

var longerName = regexp.MustCompile(`^\w`)

//go:embed loans.sql
var loansSQL string

// loans returns what gives some roles the rights that they need until the dump's own are given, and what undoes that.
// It leaves out the functions that some later statements make.
func (s side) loans(ctx context.Context, roles, later []string) (lend, regain []string, err error) {
	type loan struct{ Lend, Regain, Make string }
	loans, err := collect(ctx, s, pgx.RowToStructByPos[loan], loansSQL, roles)
	for _, l := range loans {
		if l.Make != "" && makes(later, l.Make) {
			continue
		}
		if lend = append(lend, l.Lend); l.Regain != "" {
			regain = append(regain, l.Regain)
		}
	}
	return lend, regain, err
}
