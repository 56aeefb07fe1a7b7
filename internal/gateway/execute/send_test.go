package execute

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
)

func TestStatementsForOneShardEachShareABatchWithTheCommit(t *testing.T) {
	keyed := func(shard int) Statement {
		whole := step("whole", physical.Route{Keys: []physical.Key{{Value: physical.Value{Text: keyOn(shard, 0)}, Column: keyColumn}}})
		whole.Verbatim = true
		return planned(&plan.Query{Command: "SELECT", Whole: whole}, nil)
	}
	f := &fakeShards{answer: func(c call) []string { return []string{strconv.Itoa(c.shard)} }}
	r := f.start(t, keyed(3), keyed(1))
	expect(t, "results", slices.Concat(readResult(r), readResult(r)), "3", "SELECT 1", "1", "SELECT 1")
	expect(t, "batches", f.sent, "whole@3 whole@1")
	if !f.batches[0].Commit {
		t.Error("the commit takes a round trip of its own")
	}
}

// A rule for all writes, such as the check of a key, is made in Run.send. A second way to a transaction would escape it.
func TestOneRouteToShards(t *testing.T) {
	var senders []string
	err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "../txn/") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for n := range ast.Preorder(file) {
			if s, ok := n.(*ast.SelectorExpr); ok && (s.Sel.Name == "Send" || strings.HasSuffix(types.ExprString(s), "txn.send")) {
				senders = append(senders, strings.TrimPrefix(path, "../"))
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	// But for DDL, the others send only Sluice's own statements.
	expect(t, "files that send to shards", slices.Compact(senders),
		"advisory/questions.go", "ddl/send.go", "execute/send.go", "feed/log.go", "feed/store.go", "loan/loan.go", "shards/read.go", "survey/survey.go")
}
