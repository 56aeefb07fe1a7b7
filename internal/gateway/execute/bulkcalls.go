package execute

import (
	"fmt"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Code that runs for many rows makes the same calls again and again. This file spares it round trips.

// bulkResumptions is how often a batch's parts must have gone on for it to count as bulk.
const bulkResumptions = 16

// assumeAllUses spares a shard listing its locks at each stop, to tell which of the code's tables it has read.
// At worst the commit then waits for, or restarts after, a LOCK that did not concern it.
func (c *calling) assumeAllUses() {
	for i := range c.parts {
		access := &c.parts[i].Access
		access.Uses = slices.Clone(access.Uses)
		for n := range access.Uses {
			access.Uses[n].Unsure = access.Uses[n].Unsure && access.Uses[n].Mode != shardwire.AccessShare
		}
	}
}

// recallOrRun is runCalled, unless the answer is known.
func (c *calling) recallOrRun(env *Env, call *shardwire.Call, s Statement, q *plan.Query) (answer string, err error) {
	if !c.answerLasts(q) {
		return c.runCalled(env, call, s, q)
	}
	question := calls.Question{SQL: s.Plan.SQL, Want: call.Want, Settings: env.caller.Caller, Values: fmt.Sprint(call.Triggers, s.ParamTypes) + string(s.Bind)}
	if answer, known := c.memo.Recall(question); known {
		return answer, nil
	}
	if answer, err = c.runCalled(env, call, s, q); err == nil {
		c.memo.Keep(question, answer)
	}
	return answer, err
}

// answerLasts reports whether q would give what it has given before in this batch: it has the same snapshot, and nothing has written its tables.
func (c *calling) answerLasts(q *plan.Query) bool {
	return q.Repeats && q.Access.Proved() && c.listsItsTables() &&
		!c.run.env.txn.ReadsCommitted() && !c.mayHaveWritten(q, true)
}

func (c *calling) listsItsTables() bool {
	return c.parts[0].Access.Shares() && len(c.run.env.Catalog.Temporary) == 0
}

// mayPost reports whether the batch's code could go on before q has run, and never know.
func (c *calling) mayPost(q *plan.Query) bool {
	r, own := c.run, &c.parts[0].Access
	if c.resumed < bulkResumptions || !q.Appends || len(r.jobs) == 0 || !r.jobs[0].statement.Plan.PostsCalls() {
		return false
	}
	keepsAway := c.listsItsTables() && !q.Access.Writes.Meets(own.Reads.With(own.Refers)) && !c.mayHaveWritten(q, false)
	return keepsAway && !own.Sequences.Has(shardwire.Recalls)
}

// receiveCalls follows a part's stop. It gives the calls shard 0's types, and queues those that were posted.
func (c *calling) receiveCalls(i int) {
	stop := c.stops[i]
	for _, call := range append(stop.Posts, stop.Call) {
		for n, oid := range call.Types {
			call.Types[n] = c.run.env.Catalog.TypeFrom(c.parts[i].Shard, oid)
		}
	}
	for _, call := range stop.Posts {
		c.posts.Add(call)
	}
	stop.Posts = nil
}

// answer serves the call at which part i has stopped, after those that were posted.
func (c *calling) answer(i int) (string, error) {
	call := &c.stops[i].Call
	if c.posts.Allows(call.Site) { // its credit has run out
		c.posts.Add(*call)
		return c.runPosts(i)
	}
	if _, err := c.runPosts(i); err != nil {
		return "", err
	}
	return c.serve(i, call)
}

// runPosts returns the answer that each has been given.
func (c *calling) runPosts(i int) (string, error) {
	for first, n := c.posts.Alike(); n > 0; first, n = c.posts.Alike() {
		// With other types a site's statement may have another plan.
		if _, q, err := c.run.x.calledStatement(c.run.env.forCaller(first), first); err != nil || !q.Appends {
			n = 1
		}
		if _, err := c.serve(i, new(c.posts.Take(n))); err != nil {
			return "", err
		}
	}
	return calls.OneRow, nil
}
