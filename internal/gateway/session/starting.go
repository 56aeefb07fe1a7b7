package session

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/gateway/session/login"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// startPatience is how long clients are left waiting for a gateway that starts, as most do sooner.
	startPatience = 5 * time.Second
	// maxRefusals bounds those under way, each of which gets startPatience too.
	maxRefusals = 256
)

// TurnAway answers the clients of a gateway that is slow to start, so that they try another. The gate must
// say why. Once stop has returned, the listener is free for Serve.
func TurnAway(listener *net.TCPListener, gate *login.Gate) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended, refusals := make(chan struct{}), make(chan struct{}, maxRefusals)
	go func() {
		defer close(ended)
		for pause := startPatience; alarm.Sleep(ctx, pause); {
			conn, err := listener.Accept()
			if pause = 0; err != nil {
				pause = 100 * time.Millisecond
				continue
			}
			select {
			case refusals <- struct{}{}:
				go func() {
					defer func() { <-refusals }()
					refuse(conn, gate)
				}()
			default:
				_ = conn.Close()
			}
		}
	}()
	return func() {
		cancel()
		_ = listener.SetDeadline(time.Now())
		<-ended
		_ = listener.SetDeadline(time.Time{})
	}
}

func refuse(conn net.Conn, gate *login.Gate) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(startPatience))
	_, err := gate.ClientAddr(conn)
	if err == nil {
		conn, _, err = gate.Greet(conn)
	}
	reason, refused := errors.AsType[*sqlerr.Error](err)
	if !refused {
		reason = login.ErrStarting // it has only just become ready
	}
	_, _ = conn.Write(farewell(fatal{reason}))
}
