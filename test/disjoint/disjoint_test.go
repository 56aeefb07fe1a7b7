// Package disjoint checks that transactions which share no row, key or conflicting lock never restart each other.
//
// Each client owns some rows of every table, and runs random transactions on those. All share tables, pages and
// shard keys. Some keep a transaction open for thousands of commits, and one maintains tables meanwhile.
package disjoint

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	seed         = flag.Uint64("seed", 1, "chooses the transactions")
	transactions = flag.Int64("transactions", 1500, "how many to run")
)

const (
	clients, longClients = 10, 2
	// longCommits is how many commits of others a long transaction lasts at most.
	longCommits = 12_000
	maxFailures = 5
)

// run is what the clients share.
type run struct {
	*testing.T
	done, failures atomic.Int64
}

func (r *run) over() bool { return r.done.Load() >= *transactions || r.failures.Load() >= maxFailures }

// client has its own rows in each of the schemas.
type client struct {
	*run
	testcluster.Session
	random *rand.Rand
	owner  int
	// serial makes values that the client has not used.
	serial int
	// balances has what its accounts must add up to, by schema.
	balances map[string]int

	// The rest is of the open transaction. Its answers about others' rows must stay as they were.
	sent     []string
	deposits map[string]int
	others   map[string]string
}

func (c *client) fill(sql, schema string) string {
	c.serial++
	return strings.NewReplacer(
		"@", schema+".", "$tenant", fmt.Sprint(1+c.random.IntN(tenants)), "$me", fmt.Sprint(c.owner),
		"$row", fmt.Sprint(c.owner*100+c.random.IntN(rowsEach)), "$spare", fmt.Sprint(c.owner*100+rowsEach+c.random.IntN(5)),
		"$new", fmt.Sprint(c.serial*100+c.owner),
	).Replace(sql)
}

func (c *client) try(sql string) (string, error) {
	c.sent = append(c.sent, sql)
	answer, err := c.Try("%s", sql)
	if err != nil && testcluster.SQLState(err) != "23505" {
		return "", err
	}
	return answer, nil
}

// step runs one action, in one batch or statement by statement.
func (c *client) step() error {
	schema := schemas[c.random.IntN(len(schemas))]
	a := actions[c.random.IntN(len(actions))]
	statements := strings.Split(c.fill(a.sql, schema), "; ")
	if a.kind != mayFail && c.random.IntN(3) == 0 {
		statements = []string{strings.Join(statements, "; ")}
	}
	var answer string
	for _, sql := range statements {
		var err error
		if answer, err = c.try(sql); err != nil {
			return err
		}
	}
	switch last := statements[len(statements)-1]; a.kind {
	case deposits:
		c.deposits[schema]++
	case sumsOwn:
		if want := fmt.Sprint(c.balances[schema] + c.deposits[schema]); answer != want {
			return fmt.Errorf("the sum is %s, and should be %s", answer, want)
		}
	case readsOthers:
		if before, asked := c.others[last]; asked && before != answer {
			return fmt.Errorf("the answer was %s, and is now %s", before, answer)
		}
		c.others[last] = answer
	}
	return nil
}

// transact runs steps while more says so.
func (c *client) transact(more func(steps int) bool) {
	c.sent, c.deposits, c.others = nil, map[string]int{}, map[string]string{}
	_, err := c.try("BEGIN")
	for steps := 0; err == nil && more(steps); steps++ {
		err = c.step()
	}
	commits := err == nil && c.random.IntN(20) > 0
	if commits {
		_, err = c.try("COMMIT")
	}
	if err != nil {
		c.failures.Add(1)
		c.Errorf("client %d: %v, after\n%s", c.owner, err, strings.Join(c.sent[max(0, len(c.sent)-12):], "\n"))
	}
	if !commits || err != nil {
		_, _ = c.try("ROLLBACK") // the next BEGIN shows any trouble
		clear(c.deposits)
	}
	for schema, n := range c.deposits {
		c.balances[schema] += n
	}
	c.done.Add(1)
}

func (c *client) work() {
	for !c.over() {
		length := 1 + c.random.IntN(5)
		c.transact(func(steps int) bool { return steps < length })
	}
}

func (c *client) workLong() {
	for !c.over() {
		end := c.done.Load() + 1 + c.random.Int64N(min(longCommits, *transactions))
		c.transact(func(int) bool {
			time.Sleep(50 * time.Millisecond)
			return c.done.Load() < end && !c.over()
		})
	}
}

func (c *client) maintain() {
	for !c.over() {
		sql := c.fill(maintenance[c.random.IntN(len(maintenance))], schemas[c.random.IntN(len(schemas))])
		if _, err := c.try(sql); err != nil {
			c.failures.Add(1)
			c.Errorf("%s: %v", sql, err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func TestTransactionsOnTheirOwnRowsNeverRestart(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 2})
	admin := cluster.Session(t, 0)
	for _, schema := range schemas {
		admin.RunEach(strings.Split(strings.ReplaceAll(setUp(schema), "@", schema+"."), ";\n")...)
	}
	r := &run{T: t}
	var all sync.WaitGroup
	for owner := range clients + 1 {
		c := &client{
			run: r, Session: cluster.Session(t, owner%2), random: rand.New(rand.NewPCG(*seed, uint64(owner))),
			owner: owner, balances: map[string]int{},
		}
		switch {
		case owner == clients:
			all.Go(c.maintain)
		case owner < longClients:
			all.Go(c.workLong)
		default:
			all.Go(c.work)
		}
	}
	all.Wait()
	second := cluster.Session(t, 1)
	t.Logf("%d transactions, %d silent retries", r.done.Load(), admin.Stat("silent_retries")+second.Stat("silent_retries"))
}
