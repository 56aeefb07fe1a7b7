package ddl

import (
	"cmp"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Every shard logs what the shards other than 0 ran for each statement of DDL. One that has lost those commits runs that again.
// Nothing rests on its getting the same result, since the shards are then compared. See journal/mending.md.

// maxEntry is the size in bytes above which a statement is not redone.
const maxEntry = 1 << 20

// entry is a row of sluice.schema_log. Texts are bytes, since they are in the client's encoding.
type entry struct {
	Role, Settings []byte
	Kind           kind
	Scope          scope
	Times          shardwire.Times
	Statements     []loggedStatement
	// Moves says that they end by deleting the rows that other shards have taken over.
	Moves bool `json:",omitempty"`
	// Destroys has the values that they take away. The lost commits may have copied those elsewhere first.
	Destroys []values `json:",omitempty"`
}

// values are those of a column, or without one all of a table's.
type values struct{ Table, Column []byte }

type loggedStatement struct {
	SQL, Bind  []byte
	Types      []uint32 `json:",omitempty"`
	Privileged bool     `json:",omitempty"`
}

func (c *change) entryOf(k kind, statements ...shardwire.Statement) *entry {
	e := &entry{Role: []byte(c.Options.Role), Kind: k, Scope: c.scopeOfStatement()}
	e.Times.Transaction, e.Times.Statement = c.Times.Transaction, c.Times.Statement
	// An application's own settings may be secret.
	for pair := range slices.Chunk(strings.Split(string(c.Options.Settings), "\x00"), 2) {
		if len(pair) == 2 && !strings.Contains(pair[0], ".") && !strings.HasSuffix(pair[0], "timeout") {
			e.Settings = fmt.Appendf(e.Settings, "%s\x00%s\x00", pair[0], pair[1])
		}
	}
	for _, s := range statements {
		e.Statements = append(e.Statements, loggedStatement{[]byte(s.SQL), s.Bind, s.ParamTypes, s.Options&shardwire.Privileged != 0})
	}
	return e
}

// logging returns what logs the statement on a shard. An entry without statements is left out, and an empty text ends all redoing.
func (c *change) logging(k kind, begin shardwire.Statement, onOthers []shardwire.Statement) []shardwire.Statement {
	if k == block {
		onOthers = c.followed
	}
	e := c.logged
	// A column's numbers go on from shard to shard, so no shard can give them alone.
	if onOthers, isSafe := c.withoutPasswords(k, onOthers); e == nil && onOthers != nil && c.notes.Series == "" && isSafe {
		if k == block || c.mayFill() {
			onOthers = c.noting(onOthers, "")
		}
		shedding := c.shedding()
		e = c.entryOf(k, slices.Concat([]shardwire.Statement{begin}, onOthers, shedding)...)
		e.Moves, e.Destroys = shedding != nil, c.destroyed()
	} else if e == nil && (k != block || onOthers == nil) {
		e = new(entry)
	}
	if c.after.Shards == 1 || e != nil && e.Statements == nil {
		return nil
	}
	text, _ := json.Marshal(e) // cannot fail for this type
	if e == nil || len(text) > maxEntry {
		text = nil
	}
	return []shardwire.Statement{privileged("log_change", strconv.FormatUint(c.after.Revision(), 10), string(text))}
}

var givesPassword = regexp.MustCompile(`(?i)\bpassword\s*(e?'|u&'|\$|%|/\*|--)`)

// withoutPasswords puts a role's verifier in the place of its password. It reports false if code may have given one.
func (c *change) withoutPasswords(k kind, statements []shardwire.Statement) ([]shardwire.Statement, bool) {
	at := slices.IndexFunc(statements, func(s shardwire.Statement) bool { return givesPassword.MatchString(s.SQL) })
	if at < 0 || k != roles && k != block {
		return statements, true
	}
	parsed, err := sqltext.Parse(statements[at].SQL)
	if err != nil || len(parsed) != 1 {
		return statements, false
	}
	create, alter := parsed[0].Stmt.GetCreateRoleStmt(), parsed[0].Stmt.GetAlterRoleStmt()
	role := c.after.Role(cmp.Or(create.GetRole(), alter.GetRole().GetRolename(), c.Options.Settings.Get("role"), c.Options.Role))
	if role == nil || create == nil && alter == nil {
		return statements, false
	}
	for _, option := range slices.Concat(create.GetOptions(), alter.GetOptions()) {
		if def := option.GetDefElem(); def.Defname == "password" {
			def.Arg = pg.MakeStrNode(role.Verifier)
		}
	}
	statements = slices.Clone(statements)
	statements[at].SQL, err = tree.Print(parsed[0].Stmt)
	return statements, err == nil
}

// shedding returns what deletes the rows that the statement has moved to other shards.
func (c *change) shedding() (statements []shardwire.Statement) {
	for _, r := range c.after.Relations() {
		old := c.before.RelationByOID(r.OID)
		if old == nil || old.Kind == r.Kind && old.KeyNumber == r.KeyNumber || r.Partitioned || r.Kind == catalog.Reference {
			continue
		}
		home := "0"
		if r.Kind == catalog.Distributed {
			home = shardOf(r)
		}
		statements = append(statements, privileged("quiet_table", r.QualifiedName(), "true"), privileged("mute_publications", "true"),
			asOwner(r, fmt.Sprintf("DELETE FROM ONLY %s WHERE %s OPERATOR(pg_catalog.<>) sluice.own_shard()", r.QualifiedName(), home)),
			privileged("mute_publications", "false"), privileged("wake_tables"))
	}
	return statements
}

// destroyed leaves out reference tables, whose other copies have gone through the same commits.
func (c *change) destroyed() (all []values) {
	for _, old := range c.before.Relations() {
		r := c.after.RelationByOID(old.OID)
		hasRows := (old.Kind == catalog.Plain || old.Kind == catalog.Distributed) && !old.Materialized && !old.Partitioned
		if !hasRows || r != nil && r.Fingerprint == old.Fingerprint {
			continue
		}
		mayTruncate := c.Tree.GetTruncateStmt() != nil || truncates.MatchString(c.SQL) || c.calls
		if r == nil || r.Storage != old.Storage && mayTruncate {
			all = append(all, values{Table: []byte(old.QualifiedName())})
			continue
		}
		for _, column := range old.Columns {
			isDropped := slices.ContainsFunc(c.commands(pg.AlterTableType_AT_DropColumn), func(cmd *pg.AlterTableCmd) bool { return cmd.Name == column.Name })
			if isDropped || r.ColumnIndex(column.Name) < 0 && c.Tree.GetRenameStmt() == nil {
				all = append(all, values{[]byte(old.QualifiedName()), []byte(column.Name)})
			}
		}
	}
	return all
}

var truncates = regexp.MustCompile(`(?i)\btruncate\b`)

const codeHeld = "23000"

// checkUnheld fails as a constraint would, if a shard has any of the values.
func (c *change) checkUnheld(shard int, all []values) error {
	for _, v := range all {
		condition := "true"
		if v.Column != nil {
			condition = "pg_catalog.num_nonnulls(" + sqltext.Quote(string(v.Column)) + ") OPERATOR(pg_catalog.=) 1"
		}
		found, err := c.send([]int{shard}, privileged("as_owner", string(v.Table), fmt.Sprintf("SELECT 'held'::pg_catalog.text FROM ONLY %s WHERE %s LIMIT 1", v.Table, condition)))
		if err != nil {
			return err
		}
		if found[0][0].value() != "" {
			return sqlerr.New(codeHeld, "it would destroy values in %s that no other shard has", v.Table)
		}
	}
	return nil
}

// redoLost has each shard that has lost commits follow the longest log, as far as it can.
func (m *mender) redoLost() error {
	var ends []uint64
	err := m.own.aside(m.options(), func(c *change) error {
		replies, err := c.send(c.all(), privileged("last_logged"))
		if err == nil {
			ends, err = numbersIn(replies[0])
		}
		return err
	})
	if err != nil {
		return err
	}
	last := slices.Max(ends)
	behind := slices.DeleteFunc(m.own.all(), func(shard int) bool { return ends[shard] == last })
	for _, shard := range behind {
		for at, goesOn := ends[shard], m.Lost[shard]; goesOn && at < last; {
			if at, goesOn, err = m.redoNext(shard, slices.Index(ends, last), at, len(behind) == 1); err != nil {
				return err
			}
		}
	}
	return nil
}

// redoNext returns the version that the shard's log then ends with. Unless it is the only one behind, it may have the last copy of rows that have moved.
func (m *mender) redoNext(shard, leader int, at uint64, isAlone bool) (next uint64, goesOn bool, err error) {
	var row []string
	err = m.own.aside(m.options(), func(c *change) error {
		replies, err := c.send([]int{leader}, privileged("logged_after", strconv.FormatUint(at, 10)))
		if err == nil {
			row = replies[0][0].row()
		}
		return err
	})
	if err != nil {
		return 0, false, err
	}
	var e entry
	if row == nil || json.Unmarshal([]byte(row[1]), &e) != nil || e.Moves && !isAlone {
		slog.Error("a shard cannot redo the rest of the DDL that it has lost", "shard", shard, "version", at)
		return 0, false, nil
	}
	if next, err = strconv.ParseUint(row[0], 10, 64); err != nil {
		return 0, false, err
	}
	logging := func(c *change) error {
		ends, err := c.send([]int{shard}, privileged("last_logged"))
		if err != nil {
			return err
		}
		if ends[0][0].value() != strconv.FormatUint(at, 10) {
			return errOtherMender
		}
		return c.do([]int{shard}, privileged("log_change", row[0], row[1]))
	}
	if err = m.redo(shard, e, logging); !lasts(err) {
		return next, true, err
	}
	slog.Error("a shard cannot redo a statement of DDL that it has lost", "shard", shard, "version", next, "error", err)
	// A statement that fails on the shard's rows has renamed nothing, so the later ones mean what they meant.
	if class := sqlerr.From(err).Code[:2]; e.Kind == block || class != "22" && class != "23" {
		return 0, false, nil
	}
	if code := sqlerr.From(err).Code; code == "23505" || code == "23503" {
		m.unmet = append(m.unmet, unmet{shard, e})
	}
	return next, true, m.redo(shard, entry{}, logging)
}

type unmet struct {
	shard int
	entry
}

// redoOnCopies tries the unmet keys again, since the shard's copies of the reference tables were old. The comparison removes one that later DDL had dropped.
func (m *mender) redoOnCopies() error {
	if m.unmet == nil {
		return nil
	}
	found, err := m.compare(nil)
	if err == nil {
		err = m.change(lockedTables, func(*change) error { return nil }) // which reads the schema
	}
	if err == nil {
		err = m.mendCopies(found, alikeAtCore)
	}
	if err != nil {
		return err
	}
	for _, a := range m.unmet {
		if err := m.redo(a.shard, a.entry, func(*change) error { return nil }); err == nil {
			slog.Info("a shard has made a key after all, on its new copies", "shard", a.shard)
		} else if !lasts(err) {
			return err
		}
	}
	return nil
}

// redo runs an entry in one transaction with begin.
func (m *mender) redo(shard int, e entry, begin func(*change) error) error {
	var statements []shardwire.Statement
	for _, s := range e.Statements {
		statement := shardwire.Statement{SQL: string(s.SQL), Bind: s.Bind, ParamTypes: s.Types}
		if s.Privileged {
			statement.Options = shardwire.Privileged
		}
		statements = append(statements, statement)
	}
	if statements != nil {
		statements = slices.Concat([]shardwire.Statement{privileged("keep_version")}, statements,
			[]shardwire.Statement{privileged("finish_change", string(e.Scope), strconv.Itoa(math.MaxInt64))})
	}
	options := m.options()
	options.Role, options.Settings = string(e.Role), shardwire.Settings(e.Settings)
	return m.own.aside(options, func(c *change) error {
		c.Txn.Record()
		c.locked, c.Times = true, e.Times
		if err := begin(c); err != nil {
			return err
		}
		if err := c.checkUnheld(shard, e.Destroys); err != nil {
			return err
		}
		return c.do([]int{shard}, statements...)
	})
}

var errOtherMender = txn.Restart("another gateway is mending the cluster")

func numbersIn(replies []reply) (numbers []uint64, err error) {
	for _, r := range replies {
		n, err := strconv.ParseUint(r.value(), 10, 64)
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, n)
	}
	return numbers, nil
}
