package confirm

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
)

func TestOnlyARoundThatBeginsLaterCounts(t *testing.T) {
	var r Rounds
	peers := []string{"a", "b", "c"}
	first := r.Want()
	r.Begin()
	second := r.Want()
	if r.Begin() || r.Upheld("a", first, peers) || r.Upheld("a", first, peers) || r.Upheld("stranger", first, peers) {
		t.Fatal("a round ended without a majority")
	}
	if !r.Upheld("b", first, peers) || r.Confirmed() != first || second <= first || !r.Begin() {
		t.Fatalf("after the first round: %+v", r)
	}
	if r.Upheld("c", first, peers) || r.Upheld("a", second, peers) || !r.Upheld("c", second, peers) || r.Begin() {
		t.Fatalf("after the second round: %+v", r)
	}
}

func TestAskerTurnsToThePeerThatUpholds(t *testing.T) {
	key := secret.Generate()
	var upholder atomic.Int32
	var addrs []string
	for i := range int32(2) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		mux := link.NewMux()
		Answer(mux, func(claim []byte) bool { return string(claim) == "claim" && upholder.Load() == i })
		go link.Serve(t.Context(), listener, key, mux) //nolint:errcheck // no round would end
		addrs = append(addrs, listener.Addr().String())
	}
	dialer := link.NewDialer(key)
	defer dialer.Close()
	a := Start(t.Context(), Config{Dialer: dialer, Peers: func() []string { return addrs }, Claim: func() []byte { return []byte("claim") }})
	confirms := func(limit time.Duration) bool {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		return a.Await(ctx, a.Ask()) == nil
	}
	for i := range int32(6) {
		if upholder.Store(i % 2); !confirms(time.Minute) {
			t.Fatalf("round %d did not end", i)
		}
		if i == 3 {
			dialer.Close()
		}
	}
	if upholder.Store(-1); confirms(100 * time.Millisecond) {
		t.Error("a round ended that nobody upheld")
	}
}

func FuzzMessage(f *testing.F) {
	f.Add((&message{1, []byte("claim")}).Append(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, ok := decode(payload); ok && !slices.Equal(m.Append(nil), payload) {
			t.Errorf("%x does not survive decoding", payload)
		}
	})
}
