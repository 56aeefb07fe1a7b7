package exchange

import (
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/sqltext"
)

func TestStepsShareParametersAndGetTheirOwnInputs(t *testing.T) {
	client := func(i int) physical.Arg { return physical.Arg{Source: physical.FromClient, Index: i} }
	column := func(i int) physical.Arg { return physical.Arg{Source: physical.FromStep, Index: i} }
	token := physical.Arg{Source: physical.Token}
	whole := Statement([]*physical.Step{
		{SQL: "SELECT $1, '$1', $2", Args: []physical.Arg{client(4), token}},
		{SQL: "DELETE FROM t WHERE f($1, $2, $3, $4)", Args: []physical.Arg{column(1), client(0), client(4), column(0)}, Rowless: true},
	})
	if want := []physical.Arg{{Source: physical.FirstInputs}, client(4), client(0), token}; !slices.Equal(whole.Args, want) {
		t.Errorf("the parameters are %v", whole.Args)
	}
	const input = "]::pg_catalog.text[] FROM sluice_exchange_1)"
	for _, step := range []string{"(SELECT $2, '$1', $4)", "f((SELECT inputs[1" + input + ", $3, $2, (SELECT inputs[2" + input + ") RETURNING NULL)"} {
		if !strings.Contains(whole.SQL, step) {
			t.Errorf("%s lacks %s", whole.SQL, step)
		}
	}
	if _, err := sqltext.Parse(whole.SQL); err != nil {
		t.Error(err)
	}
}
