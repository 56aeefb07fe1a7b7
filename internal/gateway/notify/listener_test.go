package notify

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/gateway/boundary"
	"github.com/sluicedb/sluice/internal/pgwire"
)

func newHub(t *testing.T) *Hub {
	budget, err := boundary.NewBudget(boundary.Config{Memory: 256 << 10, Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = budget.Close() })
	return &Hub{budget: budget, channels: map[string]*channel{}}
}

func (h *Hub) held() int64 { return h.budget.Usage().Memory + h.budget.Usage().Spilled }

func listen(h *Hub, channels ...string) *Listener {
	l := h.NewListener(func() {})
	l.subscribe(channels)
	return l
}

func decode(messages []byte) (all []Notification) {
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		fields := strings.Split(string(m.Body()[4:]), "\x00")
		all = append(all, Notification{Channel: fields[0], Payload: fields[1]})
	}
	return all
}

func TestEachListenerHearsItsChannelsInOrder(t *testing.T) {
	h, names := newHub(t), []string{"a", "b", "c"}
	rapid.Check(t, func(t *rapid.T) {
		listeners := []*Listener{listen(h), listen(h), listen(h)}
		var channels [3][]string
		var due [3][]Notification
		for step := range 40 {
			i := rapid.IntRange(0, 2).Draw(t, "listener")
			switch l := listeners[i]; rapid.IntRange(0, 3).Draw(t, "op") {
			case 0:
				channels[i] = rapid.SliceOf(rapid.SampledFrom(names)).Draw(t, "channels")
				l.subscribe(channels[i])
				l.Keep(channels[i])
				due[i] = slices.DeleteFunc(due[i], func(n Notification) bool { return !slices.Contains(channels[i], n.Channel) })
			case 1:
				var found []Notification
				for j, name := range rapid.SliceOf(rapid.SampledFrom(names)).Draw(t, "sent") {
					found = append(found, Notification{Channel: name, Payload: strings.Repeat(strconv.Itoa(100*step+j), rapid.IntRange(1, 1900).Draw(t, "size"))})
					for k := range due {
						if slices.Contains(channels[k], name) {
							due[k] = append(due[k], found[j])
						}
					}
				}
				h.publish(found, false)
			default:
				messages, failure := l.Take(l.Keep(channels[i]))
				got := decode(messages)
				if failure != nil || len(got) < min(1, len(due[i])) || len(got) > len(due[i]) || !slices.Equal(got, due[i][:len(got)]) {
					t.Fatalf("took %d of %d notifications, or others: %v", len(got), len(due[i]), failure)
				}
				due[i] = due[i][len(got):]
			}
		}
		for _, l := range listeners {
			if l.Keep(nil); l.backlog != 0 {
				t.Fatalf("a backlog of %d is left", l.backlog)
			}
		}
		if h.held() != 0 || len(h.channels) != 0 {
			t.Fatalf("%d bytes and %d channels are left", h.held(), len(h.channels))
		}
	})
}

func TestListenersShareWhatWaits(t *testing.T) {
	h := newHub(t)
	var listeners []*Listener
	for i := range 100 {
		listeners = append(listeners, listen(h, "all", strconv.Itoa(i)))
	}
	round := slices.Repeat([]Notification{{Channel: "all", Payload: strings.Repeat("x", 7000)}}, 3000)
	size := int64(len(round) * 7000)
	if h.publish(round, false); h.held() < size || h.held() > size+size/10 {
		t.Errorf("%d bytes take %d of the budget", size, h.held())
	}
	h.publish(round, true)
	if _, failure := listeners[0].Take(1); failure != nil {
		t.Errorf("after an outage: %v", failure)
	}
	h.publish(round, false)
	if _, failure := listeners[0].Take(1); failure != errBacklog || h.held() != 0 {
		t.Errorf("past the limit: %v, with %d bytes held", failure, h.held())
	}
}
