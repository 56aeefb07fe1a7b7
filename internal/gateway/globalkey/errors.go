package globalkey

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	restrictViolation   = "23001"
	foreignKeyViolation = "23503"
	uniqueViolation     = "23505"
	exclusionViolation  = "23P01"
)

// explain turns a conflict among the entries into the error that PostgreSQL gives for the user's index.
func (c *Checker) explain(err error, notes []note) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || e.Code != uniqueViolation && e.Code != exclusionViolation {
		return withoutContext(err)
	}
	for _, n := range notes {
		if n.event != claimed || !strings.HasSuffix(e.TableName, n.Key.ID) || !strings.Contains(e.Detail, n.label()) {
			continue
		}
		if c.raced {
			return txn.Restart("a concurrent transaction has replaced the row in conflict")
		}
		*e = *c.violation(n, e.Detail) // the transaction knows the error that wraps e
		break
	}
	return err
}

// label is how the errors of the entries name n's.
func (n note) label() string {
	if n.subject == nil {
		return string(n.Digest)
	}
	return "(" + n.Digest.address().String() + ", "
}

// conflictingRanges finds the first range of both entries in the error of their exclusion constraint.
var conflictingRanges = regexp.MustCompile(`=\([0-9a-f:.]+, (.*?[])]).*=\([0-9a-f:.]+, (.*?[])])`)

func (c *Checker) violation(n note, detail string) *sqlerr.Error {
	var labels []string
	for _, p := range n.Key.Parts {
		labels = append(labels, p.Label)
	}
	key := fmt.Sprintf("(%s)=(%s)", strings.Join(labels, ", "), n.shown)
	other := key
	if ranges := conflictingRanges.FindStringSubmatch(detail); ranges != nil && len(n.subject) == 1 {
		other = strings.Replace(key, ranges[1], ranges[2], 1)
	}
	var e *sqlerr.Error
	var hidden string
	switch {
	case n.Key.Exclusion && c.Building:
		e, hidden = sqlerr.New(exclusionViolation, `could not create exclusion constraint "%s"`, n.Key.Name), "Key conflicts exist."
		e.Detail = "Key " + key + " conflicts with key " + other + "."
	case n.Key.Exclusion:
		e, hidden = sqlerr.New(exclusionViolation, `conflicting key value violates exclusion constraint "%s"`, n.Key.Name), "Key conflicts with existing key."
		e.Detail = "Key " + key + " conflicts with existing key " + other + "."
	case c.Building:
		e, hidden = sqlerr.New(uniqueViolation, `could not create unique index "%s"`, n.Key.Name), "Duplicate keys exist."
		e.Detail = "Key " + key + " is duplicated."
	default:
		e = sqlerr.New(uniqueViolation, `duplicate key value violates unique constraint "%s"`, n.Key.Name)
		e.Detail = "Key " + key + " already exists."
	}
	if n.shown == nil || c.Building && n.Key.Table.RowSecurity { // a build reads past any policy
		e.Detail = hidden
	}
	e.SchemaName, e.TableName, e.ConstraintName = n.Key.Table.Schema, n.Key.Table.Name, n.Key.Name
	return e
}

// orphaned returns PostgreSQL's error for a subject that breaks a foreign key.
func (c *Checker) orphaned(x *catalog.Crossing, what event, s subject) error {
	child, parent, side := x.From.Table, x.To.Table, x.To
	e := sqlerr.New(foreignKeyViolation, `update or delete on table "%s" violates foreign key constraint "%s" on table "%s"`, parent.Name, x.Name, child.Name)
	detail := `is still referenced from table "` + child.Name
	switch {
	case what == refers:
		e = sqlerr.New(foreignKeyViolation, `insert or update on table "%s" violates foreign key constraint "%s"`, child.Name, x.Name)
		detail, side = `is not present in table "`+parent.Name, x.From
	case what == restricted && x.RestrictViolation:
		e = sqlerr.New(restrictViolation, `update or delete on table "%s" violates RESTRICT setting of foreign key constraint "%s" on table "%s"`, parent.Name, x.Name, child.Name)
		detail = `is referenced from table "` + child.Name
	}
	key, err := c.show(side, s)
	if err != nil {
		return err
	}
	e.Detail, e.SchemaName, e.TableName, e.ConstraintName = "Key "+key+detail+`".`, child.Schema, child.Name, x.Name
	return e
}

// show returns a subject as the session would see it in an error, with a space after it, or "" if the role may not.
func (c *Checker) show(side catalog.KeySide, s subject) (string, error) {
	args := []string{side.Table.Schema, side.Table.Name, asJSON(side.Names())}
	var values []string
	for i, column := range side.Columns {
		value := fmt.Sprintf("$%d::pg_catalog.text", len(args)+1)
		if !column.Base.Caseless {
			value = read(c.Catalog, column, value)
		}
		args, values = append(args, *s[i]), append(values, value)
	}
	query := shardwire.Statement{
		SQL:  "SELECT pg_catalog.concat_ws(', ', " + strings.Join(values, ", ") + ") WHERE sluice.shows_key($1, $2, $3)",
		Bind: pgwire.TextBind(args...), Access: plainAccess(),
	}
	query.Access.Sight = shardwire.Blind
	answers, err := c.Run([]txn.Statement{{Statement: query, Shard: c.sources[0], Joined: true}})
	if err != nil {
		return "", err
	}
	rows, err := pgwire.Rows(answers[0])
	if len(rows) == 0 {
		return "", err
	}
	return fmt.Sprintf("(%s)=(%s) ", strings.Join(side.Names(), ", "), rows[0][0]), nil
}

// withoutContext takes out of an error what points into Sluice's own functions.
func withoutContext(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Where != "" {
		e.Where, e.InternalQuery, e.InternalPosition = "", "", 0
	}
	return Outdated(err)
}

// Outdated makes a restart of the error for entries that DDL has dropped. They can be read before their table is locked.
func Outdated(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && (e.Code == "42P01" || e.Code == "42883") && strings.Contains(e.Message, "sluice.entries_") {
		return txn.RestartOutdated()
	}
	return err
}

// OnlyNotices drops, in place, all other messages.
func OnlyNotices(messages []byte) []byte {
	kept := messages[:0]
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == 'N' {
			kept = append(kept, m...)
		}
	}
	return kept
}
