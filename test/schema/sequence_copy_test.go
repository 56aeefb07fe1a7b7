package schema_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/test/testcluster"
)

// longCopy has enough rows that the transaction draws only for the first and the last of them.
const longCopy = 48_000

func (s session) copySteps(table string) error {
	var input strings.Builder
	for step := 1; step <= longCopy; step++ {
		fmt.Fprintln(&input, step)
	}
	_, err := s.PgConn().CopyFrom(s.T.Context(), strings.NewReader(input.String()), "COPY "+table+" (step) FROM STDIN")
	return err
}

func TestALongCopyIsNumberedInOrder(t *testing.T) {
	s := begin(t)
	s.Run(`CREATE TABLE by_step (step int, id serial, n bigint GENERATED ALWAYS AS IDENTITY (START -10 INCREMENT -10));
		SELECT create_distributed_table('by_step', 'step');
		CREATE TABLE by_id (step int, id serial, n bigint GENERATED ALWAYS AS IDENTITY (START -10 INCREMENT -10));
		SELECT create_distributed_table('by_id', 'id')`)
	for _, table := range []string{"by_step", "by_id"} {
		testcluster.Check(t, s.copySteps(table))
		step := longCopy
		_, err := s.CopyFrom(t.Context(), pgx.Identifier{table}, []string{"step"}, pgx.CopyFromFunc(func() ([]any, error) {
			if step++; step > 2*longCopy {
				return nil, nil
			}
			return []any{step}, nil
		}))
		testcluster.Check(t, err)
		s.Want("96000|0", "SELECT count(*), count(*) FILTER (WHERE (id, n) <> (step, step * -10)) FROM %s", table)
		s.Want("96001", "INSERT INTO %s (step) VALUES (0) RETURNING id", table)
	}
	for _, id := range []int{20_000, 20_001, 20_002, 70_000, 70_001, 70_002} {
		s.Want(fmt.Sprint(id), "SELECT step FROM by_id WHERE id = %d", id)
	}

	s.Run("BEGIN")
	testcluster.Check(t, s.copySteps("by_id"))
	s.Want("144001", "SELECT currval('by_id_id_seq')")
	s.Run("TRUNCATE by_id RESTART IDENTITY")
	testcluster.Check(t, s.copySteps("by_id"))
	s.Run("COMMIT")
	s.Want("48000|0", "SELECT count(*), count(*) FILTER (WHERE id <> step) FROM by_id")
}

func TestALongCopyMeetsTheEndOfItsValues(t *testing.T) {
	s := begin(t)
	s.Run(`CREATE TABLE spent (step int, id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 20000));
		SELECT create_distributed_table('spent', 'step');
		CREATE SEQUENCE wide START 10000;
		CREATE TABLE narrow (step int, id smallint DEFAULT nextval('wide'));
		SELECT create_distributed_table('narrow', 'step');
		CREATE TABLE cyclic (step int, id int GENERATED ALWAYS AS IDENTITY (MAXVALUE 7000 CYCLE));
		SELECT create_distributed_table('cyclic', 'step')`)
	for table, code := range map[string]string{"spent": "2200H", "narrow": "22003"} {
		if err := s.copySteps(table); err == nil || sqlerr.From(err).Code != code {
			t.Errorf("%s gave %v, not %s", table, err, code)
		}
		s.Want("0", "SELECT count(*) FROM %s", table)
	}
	testcluster.Check(t, s.copySteps("cyclic"))
	s.Want("48000|0", "SELECT count(*), count(*) FILTER (WHERE id <> mod(step - 1, 7000) + 1) FROM cyclic")
}
