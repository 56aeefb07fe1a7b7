package etcd

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// After one failure to accept, as when descriptors run out, etcd's own listener takes
// no peer ever again. So the node serves etcd's handler with net/http, which tries again.

func listenForPeers(addr string, info transport.TLSInfo) (net.Listener, error) {
	config, err := info.ServerConfig()
	if err != nil {
		return nil, err
	}
	config.NextProtos = nil // etcd's streams are HTTP/1
	plain, err := transport.NewListenerWithOpts(addr, "http", transport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, err
	}
	return tls.NewListener(plain, config), nil
}

// servePeers returns a server that runs until it is closed.
func servePeers(listener net.Listener, handler http.Handler) *http.Server {
	server := &http.Server{
		Handler: handler, ReadTimeout: 5 * time.Minute, //nolint:gosec // every read has a limit
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	go server.Serve(listener) //nolint:errcheck // it ends only when it is closed
	return server
}
