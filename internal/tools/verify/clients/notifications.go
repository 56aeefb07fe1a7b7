package clients

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// farewell is sent when all else has been committed. No transaction has this number.
const farewell = "0"

var (
	// notifyLiterally has a reply that is no result, so a silent retry must send it again unasked.
	notifyLiterally = client.NewStatement("NOTIFY verify, '$1'")
	notifyByCall    = client.NewStatement("SELECT pg_notify('verify', $1::bigint::text)")
)

// announce is a transfer that sends its number to the listeners, first or last.
func (w *worker) announce() []step {
	script := w.transfer(w.rand.IntN(2) == 0)
	t := script[0].txn
	t.Kind, t.Notifies = "notifying "+t.Kind, true
	notify := step{txn: t, statement: notifyByCall, args: []int64{t.N}, wait: script[0].wait, note: expectRows(1)}
	if w.home.Literal {
		notify.statement, notify.note = notifyLiterally, nil
	}
	return slices.Insert(script, []int{1, len(script) - 1}[w.rand.IntN(2)], notify)
}

// startListeners keeps a listener on each gateway. They outlast the load, until dismissListeners.
func (l *Load) startListeners(ctx context.Context) {
	ctx, l.stopListening = context.WithCancel(context.WithoutCancel(ctx))
	for gateway := range l.Servers {
		l.listening.Go(func() {
			for !l.listen(ctx, gateway) && alarm.Sleep(ctx, lockEvery) {
			}
		})
	}
}

// listen records what one connection hears, and reports whether that ended with the farewell.
func (l *Load) listen(ctx context.Context, gateway int) bool {
	conn, err := client.Connect(ctx, l.Servers[gateway])
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Interrupt)()
	sent := l.Now()
	_, err = conn.Query("LISTEN verify")
	listener := history.Listener{Gateway: gateway, From: l.Now()}
	for err == nil && !listener.Finished {
		var payload string
		payload, err = conn.AwaitNotification()
		sent, listener.Finished = l.Now(), payload == farewell
		if err == nil && !listener.Finished {
			n, _ := strconv.ParseInt(payload, 10, 64) // anything else is no transaction's number, and is reported
			listener.Heard = append(listener.Heard, history.Heard{Txn: n, At: l.Now()})
		}
	}
	if err != nil && ctx.Err() == nil {
		t := &history.Txn{N: l.numbers.Add(1), Kind: "listener", Gateway: gateway, Start: sent, LastSent: sent, End: l.Now(), Outcome: history.Aborted}
		describe(t, err)
		l.record(t)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.listeners = append(l.listeners, listener)
	return listener.Finished
}

// dismissListeners sends the farewell until every listener has heard it, and says so if one never does.
func (l *Load) dismissListeners(ctx context.Context) (stuck []string) {
	waiting, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	defer context.AfterFunc(waiting, l.stopListening)()
	go func() {
		for ok := true; ok; ok = alarm.Sleep(waiting, time.Second) {
			_ = l.env.Exec(waiting, "NOTIFY verify, '"+farewell+"'") // if all fail, the listeners are stuck
		}
	}()
	if l.listening.Wait(); waiting.Err() != nil {
		return []string{"a notification did not reach every listener once the faults had ended"}
	}
	return nil
}
