package ddl

import (
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Functions' bodies, cues and the watches of foreign keys follow from the whole catalog, and plans take them for granted.
// So DDL, the first split and an upgrade all end in keepDerived.

// derivingRounds bounds how often they are made before the shards must have what is wanted.
const derivingRounds = 4

// remaking is the name of a privileged function, and then its arguments.
type remaking = []string

func asStatements(remakings []remaking) (statements []shardwire.Statement) {
	for _, r := range remakings {
		statements = append(statements, privileged(r[0], r[1:]...))
	}
	return statements
}

// keepDerived makes what c.after wants, until shard 0's description shows that nothing is left to make.
func (c *change) keepDerived() error {
	for round := range derivingRounds {
		cues, cued := newCues(c.after)
		code := append(newBodies(c.after), cues...)
		watches, err := newWatches(c.after)
		statements := append(asStatements(code), watches...)
		if statements == nil || err != nil {
			return err
		}
		if code != nil || round > 0 {
			c.narrow, c.remade = false, append(c.remade, code...)
		}
		if round > 0 {
			c.scope = anew
		}
		if err := c.do(c.all(), statements...); err != nil {
			return err
		}
		if err := c.describeAgain(cued...); err != nil {
			return err
		}
	}
	return sqlerr.New(sqlerr.CodeInternal, "the shards' functions and hidden triggers do not fit the new schema")
}

// deriveAll is keepDerived for a change that has no statement, and trusts no earlier description.
func (c *change) deriveAll() error {
	c.Tree, c.scope, c.shards = new(pg.Node), anew, c.before.Shards
	c.before = catalog.New(0, c.shards, catalog.Contents{Prover: confine.Prover{}})
	if err := c.describeAgain(); err != nil {
		return err
	}
	return c.keepDerived()
}

// newBodies returns what gives functions the bodies that make their calls, and use the transaction's time.
func newBodies(cat *catalog.Catalog) (remakings []remaking) {
	for _, f := range cat.UserFunctions() {
		if body, differs := f.Rebound(); differs {
			remakings = append(remakings, remaking{"replace_body", f.Signature(), body})
		}
	}
	return remakings
}

// newCues returns what gives the hidden triggers for cues to the tables whose own may call, and takes them from the others.
// It also returns those tables' keys.
func newCues(cat *catalog.Catalog) (remakings []remaking, keys []string) {
	for _, r := range cat.Relations() {
		if cat.WantedCues(r) != r.Cues {
			remakings, keys = append(remakings, cuesFor(cat, r)), append(keys, r.ObjectKey())
		}
	}
	return remakings, keys
}

func cuesFor(cat *catalog.Catalog, r *catalog.Relation) remaking {
	wanted, call := cat.WantedCues(r), remaking{"set_cues", r.QualifiedName()}
	for _, kinds := range []catalog.Write{wanted.Before, wanted.After, wanted.Turn, wanted.Statement} {
		call = append(call, strconv.Itoa(int(kinds)))
	}
	return call
}
