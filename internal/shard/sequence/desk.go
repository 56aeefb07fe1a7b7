package sequence

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sluicedb/sluice/internal/draw"
	"github.com/sluicedb/sluice/internal/shard/desk"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A statement gets this share of what it has had already, so that it leaves at most that many unused.
const aheadShare = 8

// openDesk answers sluice.fetch_value. A query is "STATEMENT NAME", or "wait" to go on waiting.
// Its command tag is {first,step,count}, or {} for "not yet".
func openDesk(ctx context.Context, dataDir string, values *batcher, late *lateness) error {
	return desk.Open(ctx, dataDir, desk.Sequences, func() desk.Clerk {
		v := visitor{values: values, late: late, answers: make(chan draw.Answer, 1), silence: time.NewTimer(desk.MaxSilence), given: map[string]int{}}
		return func(query string, send func(pgproto3.BackendMessage)) {
			if statement, name, asks := strings.Cut(query, " "); asks {
				v.ask(statement, name)
			}
			send(v.await())
		}
	})
}

// visitor is one backend at the desk.
type visitor struct {
	values  *batcher
	late    *lateness
	answers chan draw.Answer
	silence *time.Timer
	// asked is its last question, and waiting says that it has not had the answer.
	asked   *question
	waiting bool
	madeWay bool
	// given counts each sequence's values that the statement has had.
	statement string
	given     map[string]int
}

func (v *visitor) ask(statement, name string) {
	if statement != v.statement {
		v.statement = statement
		clear(v.given)
	}
	if v.waiting {
		v.answers = make(chan draw.Answer, 1) // the last question was cancelled, and its values are too old
	}
	q, answers := &question{name: name, askedAt: time.Now()}, v.answers
	v.asked, v.waiting = q, true
	// Retries would else pile up requests for as long as shard 0 is silent.
	if v.madeWay = v.late.mustMakeWay(q); v.madeWay {
		return
	}
	v.values.ask(name, v.given[name]/aheadShare, func(got draw.Answer) {
		v.late.noteAnswer(q)
		answers <- got
	})
}

func (v *visitor) await() pgproto3.BackendMessage {
	if v.madeWay {
		return &pgproto3.ErrorResponse{Severity: "ERROR", Code: sqlerr.CodeRestart, Message: shardwire.DrawMadeWay}
	}
	v.silence.Reset(desk.MaxSilence)
	defer v.silence.Stop()
	var got draw.Answer
	select {
	case got = <-v.answers:
		v.waiting = false
	case <-v.silence.C:
		v.madeWay = v.waiting && v.late.mustMakeWay(v.asked)
		return &pgproto3.CommandComplete{CommandTag: []byte("{}")}
	}
	if got.Err != nil {
		e := sqlerr.From(got.Err)
		return &pgproto3.ErrorResponse{Severity: "ERROR", Code: e.Code, Message: e.Message}
	}
	step, count := firstRun(got.Values)
	v.given[v.asked.name] += count
	return &pgproto3.CommandComplete{CommandTag: fmt.Appendf(nil, "{%d,%d,%d}", got.Values[0], step, count)}
}

// firstRun measures the evenly spaced values at the start. Others that drew at the same time may have broken the series.
func firstRun(values []int64) (step int64, count int) {
	if len(values) == 1 || (values[1] < 0) != (values[0] < 0) { // whose difference could overflow
		return 0, 1
	}
	step, count = values[1]-values[0], 2
	for count < len(values) && values[count]-values[count-1] == step {
		count++
	}
	return step, count
}
