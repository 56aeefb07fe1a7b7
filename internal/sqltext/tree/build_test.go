package tree_test

import (
	"testing"

	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

func TestATemplateIsFilledAnewEachTime(t *testing.T) {
	one, two := tree.Expr("$1 + 1", tree.Int(1)), tree.Expr("$1 + 1", tree.Int(2))
	if one.GetAExpr().Lexpr.GetAConst().GetIval().Ival != 1 || tree.Equal(one, two, nil) {
		t.Errorf("got %v and %v", one, two)
	}
}
