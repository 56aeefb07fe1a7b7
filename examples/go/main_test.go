package main

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"
)

// A loop that does not look at its context never ends here, since no connection succeeds.
func TestGivesUpAtItsDeadline(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	c := &client{dsn: "postgres://" + silent.Addr().String()}
	if _, err := c.transact(ctx, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the transaction gave %v", err)
	}
	if _, err := c.committed(ctx, "1-1-1"); !errors.Is(err, errUnknown) {
		t.Errorf("the lookup gave %v", err)
	}
}
