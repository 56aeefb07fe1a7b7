package transactions

import "testing"

func TestEveryTableLockThatExcludesItselfFollowsTheLockRuleInCode(t *testing.T) {
	for _, mode := range []string{"SHARE UPDATE EXCLUSIVE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"} {
		t.Run(mode, func(t *testing.T) {
			s := setUp(t, withTurns)
			s.do(`CREATE TABLE @t_sold (seat int); CREATE FUNCTION @t_sell() RETURNS void LANGUAGE plpgsql AS
				$$ BEGIN LOCK @t_sold IN ` + mode + ` MODE; INSERT INTO @t_sold SELECT count(*) + 1 FROM @t_sold; END $$`)
			late := s.another(1)
			late.do("BEGIN; SELECT count(*) FROM @t_sold")
			s.do("SELECT @t_sell()")
			late.want("SELECT @t_sell()", "", "40001")
		})
	}
}
