package ddl

import (
	"cmp"
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/tree"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// align makes the shards of an interleaved sequence take turns, from past every value that any has given.
func (c *change) align(r *catalog.Relation) error {
	replies, err := c.send(c.all(), privileged("sequence_position", r.QualifiedName()))
	if err != nil {
		return err
	}
	var furthest *big.Int
	for _, position := range replies[0] {
		unused, ok := new(big.Int).SetString(position.value(), 10)
		if !ok {
			return fmt.Errorf("sequence %s has the position %q", r.Name, position.value())
		}
		descending := strings.HasPrefix(position.row()[1], "-")
		if furthest == nil || (unused.Cmp(furthest) < 0) == descending {
			furthest = unused
		}
	}
	return c.do(c.all(), privileged("align_sequence", r.QualifiedName(), furthest.String()))
}

// setval runs SELECT setval(...), whose sequence may be interleaved. The arguments are computed
// first, as an ordinary query, since they often come from a distributed table.
func (c *change) setval(query *pg.SelectStmt) error {
	if len(query.TargetList) != 1 || tree.Builtin(query.TargetList[0].GetResTarget().GetVal()) != "setval" {
		return sqlerr.Unsupported("Write SELECT setval(...), with nothing else in the select list.", "setval cannot be used here, because some sequences run on every shard")
	}
	rows, err := c.setvalArguments(query)
	if err != nil {
		return err
	}
	var local, shared []shardwire.Statement
	var results []string
	for _, row := range rows {
		if row[0] == nil || row[1] == nil || row[2] == nil {
			results = append(results, "NULL")
			continue
		}
		name, value, called := string(row[0]), string(row[1]), string(row[2])
		results = append(results, value)
		found, err := c.ask(sql("SELECT $1::pg_catalog.regclass::pg_catalog.oid", name))
		if err != nil {
			return err
		}
		oid, _ := strconv.ParseUint(found.value(), 10, 32)
		if r := c.before.RelationByOID(uint32(oid)); r != nil && r.Interleaved {
			shared = append(shared, privileged("set_sequence", r.QualifiedName(), value, called))
		} else {
			// The xid makes the commit wait until the new value is replicated.
			local = append(local, sql("SELECT pg_catalog.setval($1, $2, $3), pg_catalog.pg_current_xact_id()", name, value, called))
		}
	}
	c.Txn.Record()
	if c.aligned = len(shared) > 0; c.aligned {
		if err := c.apply(single, shared, shared); err != nil {
			return err
		}
	}
	answer, err := c.answer(cmp.Or(query.TargetList[0].GetResTarget().Name, "setval"), results)
	if err != nil {
		return err
	}
	replies, err := c.send(first, append(local, answer)...)
	if err == nil {
		c.messages, c.tag = replies[len(local)][0].messages, replies[len(local)][0].tag
	}
	return err
}

// setvalArguments returns, for each row of the query, the sequence's name, the value and is_called.
func (c *change) setvalArguments(query *pg.SelectStmt) ([][][]byte, error) {
	query = tree.Clone(query)
	args := query.TargetList[0].GetResTarget().Val.GetFuncCall().Args
	if len(args) == 2 {
		args = append(args, pg.MakeAConstStrNode("true", -1))
	}
	if len(args) != 3 {
		return nil, sqlerr.New("42883", "function setval takes two or three arguments")
	}
	cast := func(arg *pg.Node, to string) *pg.Node {
		name := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode(to)}, Typemod: -1}
		return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: arg, TypeName: name}}}
	}
	query.TargetList = nil
	for _, arg := range []*pg.Node{cast(cast(args[0], "regclass"), "text"), cast(args[1], "int8"), cast(args[2], "bool")} {
		query.TargetList = append(query.TargetList, pg.MakeResTargetNodeWithVal(arg, -1))
	}
	text, err := tree.Deparse(&pg.Node{Node: &pg.Node_SelectStmt{SelectStmt: query}})
	if err != nil {
		return nil, err
	}
	messages, err := c.Query(c.before, text)
	if err != nil {
		return nil, err
	}
	return pgwire.Rows(messages)
}

// answer returns a statement that gives these bigint values in the format that the client asked for.
func (c *change) answer(column string, values []string) (shardwire.Statement, error) {
	s := c.own()
	var bind pgproto3.Bind
	if len(s.Bind) > 0 {
		if err := bind.Decode(append([]byte{0, 0}, s.Bind...)); err != nil {
			return s, err
		}
	}
	message, err := (&pgproto3.Bind{ResultFormatCodes: bind.ResultFormatCodes}).Encode(nil)
	if err != nil {
		return s, err
	}
	s.SQL = fmt.Sprintf("SELECT pg_catalog.unnest('{%s}'::pg_catalog.int8[]) AS %s", strings.Join(values, ","), catalog.Quote(column))
	s.ParamTypes, s.Bind = nil, message[pgwire.HeaderSize+2:]
	return s, nil
}
