package globalkey

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const uniqueViolation = "23505"

var digestText = regexp.MustCompile(`[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}`)

// explain turns a duplicate among the entries into the error that PostgreSQL gives for the user's index.
func (c *Checker) explain(err error, notes []note) error {
	e, ok := errors.AsType[*sqlerr.Error](err)
	if !ok || e.Code != uniqueViolation {
		return withoutContext(err)
	}
	digest := digestText.FindString(e.Detail)
	for _, n := range notes {
		if n.claims && n.Digest == Digest(digest) && strings.HasSuffix(e.TableName, n.Key.ID) {
			if _, met := c.met[n.Value]; met {
				return txn.Restart("a concurrent transaction has replaced the row in conflict")
			}
			*e = *c.violation(n) // the transaction knows the error that wraps e
			break
		}
	}
	return err
}

func (c *Checker) violation(n note) *sqlerr.Error {
	message, detail := `duplicate key value violates unique constraint "%s"`, "Key (%s)=(%s) already exists."
	if c.Building {
		message, detail = `could not create unique index "%s"`, "Key (%s)=(%s) is duplicated."
	}
	e := sqlerr.New(uniqueViolation, message, n.Key.Name)
	e.SchemaName, e.TableName, e.ConstraintName = n.Key.Table.Schema, n.Key.Table.Name, n.Key.Name
	var labels []string
	for _, p := range n.Key.Parts {
		labels = append(labels, p.Label)
	}
	switch {
	case c.Building && n.Key.Table.RowSecurity: // the rows were read past any policy
		e.Detail = "Duplicate keys exist."
	case n.shown != nil:
		e.Detail = fmt.Sprintf(detail, strings.Join(labels, ", "), n.shown)
	}
	return e
}

// withoutContext takes out of an error what points into Sluice's own functions.
func withoutContext(err error) error {
	if e, ok := errors.AsType[*sqlerr.Error](err); ok && e.Where != "" {
		e.Where, e.InternalQuery, e.InternalPosition = "", "", 0
	}
	return err
}
