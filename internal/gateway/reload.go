package gateway

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/sluicedb/sluice/internal/gateway/session/login"
)

// reloadOnHangup has SIGHUP reload the certificate, until ctx ends. After that the signal is ignored, so that it cuts no drain short.
func reloadOnHangup(ctx context.Context, gate *login.Gate) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-hangups:
			}
			if err := gate.Reload(); err != nil {
				slog.Error("keeping the old certificate", "error", err)
			} else {
				slog.Info("reloaded the certificate")
			}
		}
	}()
}
