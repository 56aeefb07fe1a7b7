package transactions

import "testing"

// The locker reads what the buyer then writes, but its mode lets readers in.
func TestReaderCommitsBesideALockThatMissesNothing(t *testing.T) {
	s := setUp(t, withTurns).withSale().withOther()
	buyer := s.another(1)
	buyer.do(readCommitted + readSale)
	s.do("BEGIN; LOCK @t_sales IN EXCLUSIVE MODE; SELECT FROM @t; INSERT INTO @t_other VALUES (@2); COMMIT")
	buyer.do("UPDATE @t SET n = 1 WHERE id = @1; COMMIT")
}
