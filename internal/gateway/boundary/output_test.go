package boundary

import (
	"bytes"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// client records what it is sent.
type client struct {
	net.Conn
	got bytes.Buffer
}

func (c *client) Write(p []byte) (int, error) { return c.got.Write(p) }

// In a script, lower-case words are replies, upper-case ones results, and the rest calls.
// The buffer holds 4 bytes of a statement, and so 16 of a batch.
func TestOutput(t *testing.T) {
	for name, c := range map[string]struct{ script, want string }{
		"results wait for the batch":         {"b ROW /rewind b NEW /flush", "bNEW"},
		"a sent result bars a replay":        {"ROW /flush /exposed", "ROW"},
		"at the limit":                       {"AB CD /rewind X /flush", "X"},
		"one byte over the limit":            {"AB CDE /exposed", "ABCDE"},
		"a batch at its limit":               {"AAAA /next BBBB /next CCCC /next DDDD /rewind", ""},
		"a batch one byte over":              {"AAAA /next BBBB /next CCCC /next DDDD /next E /exposed", "AAAABBBBCCCCDDDDE"},
		"a replay has the whole allowance":   {"AAAA /next BBBB /next CCCC /rewind AAAA /next BBBB /next CCCC /rewind", ""},
		"sent replies are not sent again":    {"b z /flush p OLD /rewind b z /flush p NEW /flush", "bzpNEW"},
		"nor on a second replay":             {"b z /flush /rewind b /flush /rewind b z NEW /flush", "bzNEW"},
		"an earlier commit stays":            {"ONE /begin OLD /rewind NEW /flush", "ONENEW"},
		"an earlier exposure does not count": {"LARGE /begin OLD /rewind NEW /flush", "LARGENEW"},
		"sending an earlier commit's result": {"ONE /begin b /flush /rewind b NEW /flush", "ONEbNEW"},
		"a different reply ends the replay":  {"b /flush /rewind !x /exposed", "b"},
		"so does a result in its place":      {"b /flush /rewind !ERR /exposed ERR /flush", "bERR"},
	} {
		for _, memory := range []int64{1, 1 << 20} {
			t.Run(name, func(t *testing.T) {
				budget, conn := newBudget(t, Config{Memory: memory}), &client{}
				out := budget.NewOutput(conn)
				out.SetLimit(4)
				for word := range strings.FieldsSeq(c.script) {
					if !step(out, word) {
						t.Fatalf("step %q of %q went wrong", word, c.script)
					}
				}
				if got := conn.got.String(); got != c.want || budget.Usage().EarlyFlushes != 0 {
					t.Errorf("sent %q, want %q; %+v", got, c.want, budget.Usage())
				}
			})
		}
	}
}

func step(out *Output, word string) bool {
	switch word {
	case "/rewind":
		return out.Rewind()
	case "/exposed":
		return out.Exposed() && !out.Rewind()
	case "/flush":
		return out.Flush() == nil
	case "/begin":
		out.Begin()
		return true
	case "/next":
		out.NextStatement()
		return true
	}
	word, diverges := strings.CutPrefix(word, "!")
	add := out.Reply
	if word == strings.ToUpper(word) {
		add = out.Result
	}
	if err := add([]byte(word)); diverges {
		return errors.Is(err, ErrDiverged)
	} else {
		return err == nil
	}
}

func TestSendingBeforeTheDelayCountsAsEarly(t *testing.T) {
	budget := newBudget(t, Config{})
	synctest.Test(t, func(t *testing.T) {
		for early, wait := range []time.Duration{ReadDelay, ReadDelay - 1} {
			out := budget.NewOutput(&client{})
			step(out, "ROW")
			time.Sleep(wait)
			if err := out.SendDue(); err != nil || !out.Exposed() || budget.Usage().EarlyFlushes != int64(early) {
				t.Errorf("after %v: %v, %+v", wait, err, budget.Usage())
			}
		}
	})
}

func TestStalledReader(t *testing.T) {
	budget := newBudget(t, Config{})
	synctest.Test(t, func(t *testing.T) {
		server, reader := net.Pipe()
		out, stalls := budget.NewOutput(server), 0
		out.OnStall(func(resumed <-chan struct{}) {
			stalls++
			<-resumed
		})
		time.AfterFunc(time.Minute, func() { _, _ = io.ReadFull(reader, make([]byte, 3)) })
		if !step(out, "ROW") || !step(out, "/flush") || stalls != 1 {
			t.Fatalf("a reader that resumed: %d stalls", stalls)
		}
		step(out, "ROW")
		if err := out.Flush(); !errors.Is(err, ErrClientGone) || budget.Usage().Memory != 0 {
			t.Fatalf("a reader that never did: %v, %+v", err, budget.Usage())
		}
	})
}
