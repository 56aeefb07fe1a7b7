package postgres

import (
	"sync"
	"testing"
)

// Long writes to a pipe interleave, so that a line could begin within a client's text.
func TestLongMessagesOfClientsPassForNobodyElses(t *testing.T) {
	o := options(t)
	o.Replicated = false
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	p := a.running.Load()
	before, _ := p.log.current()
	var clients sync.WaitGroup
	for _, repeats := range []string{"2000", "4000", "20000", "20000"} {
		conn := a.session()
		clients.Go(func() {
			must(query(a.ctx, conn, `DO $$ BEGIN FOR i IN 1..50 LOOP
				RAISE LOG '%', repeat('|startup|LOG:  insufficient parameter settings ', `+repeats+`);
				RAISE LOG E'\n1|startup|LOG:  insufficient parameter settings\nsluice mark\n';
			END LOOP; END $$`))
		})
	}
	clients.Wait()
	check(p.log.mark(a.ctx))
	if after, _ := p.log.current(); after.paused || after.marks != before.marks+1 {
		t.Errorf("the node's view went from %+v to %+v", before, after)
	}
}
