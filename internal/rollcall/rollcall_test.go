package rollcall

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func answerAll(ctx context.Context, b *Board, gateway uint64) {
	for a := (Attendance{Gateway: gateway}); ctx.Err() == nil; {
		q, _ := b.attend(ctx, a) // it never fails
		a.Round, a.Answer = q.Round, json.RawMessage(fmt.Sprint(q.Text, gateway))
	}
}

func TestADeadGatewayDelaysQuestionsOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBoard()
		mortal, kill := context.WithCancel(t.Context())
		go answerAll(t.Context(), b, 1)
		go answerAll(mortal, b, 2)
		ask := func(text string, wait time.Duration, want ...string) {
			t.Helper()
			synctest.Wait()
			start := time.Now()
			answers, err := b.ask(t.Context(), text)
			var got []string
			for _, answer := range answers {
				got = append(got, string(answer))
			}
			if slices.Sort(got); err != nil || !slices.Equal(got, want) || time.Since(start) != wait {
				t.Errorf("got %q and %v after %v, want %q after %v", got, err, time.Since(start), want, wait)
			}
		}
		ask("a", 0, "a1", "a2")
		time.Sleep(time.Minute)
		ask("b", 0, "b1", "b2")
		kill()
		ask("c", patience, "c1")
		time.Sleep(hold + time.Second)
		ask("d", 0, "d1")
	})
}
