package sqltext

import (
	"errors"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// MaxStatement is the most bytes that Parse takes. A tree needs some hundred times its text's size.
	MaxStatement = 16 << 20
	// MaxNesting bounds the depth of a parse tree. The C code that
	// converts trees recurses without checking its stack, and takes quadratic time in the depth.
	MaxNesting = 1000
)

// Parse runs PostgreSQL's parser on text within the limits above, as the shards' version reads it. Its errors are *sqlerr.Error.
func Parse(s string) ([]*pg.RawStmt, error) {
	if len(s) > MaxStatement {
		return nil, sqlerr.New(sqlerr.CodeLimit, "statement is longer than %d bytes", MaxStatement)
	}
	if strings.IndexByte(s, 0) >= 0 {
		return nil, sqlerr.New("22021", `invalid byte sequence for encoding "UTF8": 0x00`)
	}
	if nesting(s) > MaxNesting {
		return nil, sqlerr.New("54001", "statement nests more than %d operators, joins or parentheses", MaxNesting)
	}
	version := Version()
	translated, err := translate(s, version)
	if err != nil {
		return nil, err
	}
	tree, err := pg.Parse(translated.text)
	if e, ok := errors.AsType[*parser.Error](err); ok {
		if version > parserVersion {
			if tree := parseNotNulls(s); tree != nil {
				return tree.Stmts, nil
			}
		}
		return nil, translated.explain(s, fromParser(e, version), version)
	}
	if err != nil {
		return nil, sqlerr.New("22021", "statement cannot be read as UTF-8: %v", err)
	}
	translated.restore(tree)
	return tree.Stmts, nil
}

// depth estimates the height of the tree for what stands between one pair of brackets.
type depth struct {
	// chain counts the set operations and joins, which nest across commas and ANDs.
	chain int
	// operators and inner belong to the current operand: its own, and the height of its highest bracket.
	operators, inner int
	highest          int
	between          bool
}

func (d *depth) endOperand() {
	d.highest = max(d.highest, d.operators+d.inner)
	d.operators, d.inner = 0, 0
}

// nesting estimates the height of a statement's tree, to within a small factor.
func nesting(s string) int {
	stack := []depth{{}}
	pop := func() int {
		top := &stack[len(stack)-1]
		top.endOperand()
		stack = stack[:len(stack)-1]
		return top.chain + top.highest + 1
	}
	leave := func() {
		height := pop()
		outer := &stack[len(stack)-1]
		outer.inner = max(outer.inner, height)
	}
	var previous Token
	for t := Scan(s, 0); t.Kind != End && len(stack) <= MaxNesting; previous, t = t, Scan(s, t.End) {
		top := &stack[len(stack)-1]
		if label := t.Kind == Word && (previous.Is(s, ".") || previous.Is(s, "as")); label || t.Kind != Word && t.Kind != Symbol {
			continue
		}
		switch word := strings.ToLower(s[t.Start:t.End]); word {
		case "(", "[", "case":
			stack = append(stack, depth{})
		case ")", "]", "end":
			if len(stack) > 1 {
				leave()
			}
		case "and":
			if !top.between {
				top.endOperand()
			}
			top.between = false
		case ",", ";", "or", "when":
			top.endOperand()
		case "union", "intersect", "except", "join":
			top.endOperand()
			top.chain++
		case "between", "not", "is", "isnull", "notnull", "in", "like", "ilike", "similar", "collate", "at", "operator":
			top.between = top.between || word == "between"
			top.operators++
		default:
			if t.Kind == Symbol && word != "." {
				top.operators++
			}
		}
	}
	for len(stack) > 1 {
		leave()
	}
	return pop()
}
