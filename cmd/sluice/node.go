package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/tools/health"
)

// node holds what the three kinds of node have in common.
type node struct {
	name, addr, httpAddr, dir    string
	listenHost                   string
	metaAddrs                    []string
	secretFile                   string
	logLevel, logFormat, logFile string

	secret secret.Secret
}

// command gives cmd the common flags, and has it call run once they are checked.
func (n *node) command(cmd *cobra.Command, run func(context.Context) error) *cobra.Command {
	flags := cmd.Flags()
	flags.StringVar(&n.name, "name", "", "the node's name, unique in the cluster (default: its address)")
	flags.StringVar(&n.addr, "addr", "", "the `host:port` at which others reach this node")
	flags.StringVar(&n.listenHost, "listen-host", "", "listen on this `host`, such as 0.0.0.0, if not on that of --addr")
	flags.StringVar(&n.dir, "data-dir", "", "the node's own `directory`, created if it is missing")
	flags.StringSliceVar(&n.metaAddrs, "meta", nil, "the `addresses` of all meta nodes, separated by commas")
	flags.StringVar(&n.secretFile, "secret-file", "", "the `file` with the cluster's secret")
	flags.StringVar(&n.httpAddr, "http-addr", "", "serve /metrics, /healthz, /readyz and /debug/pprof at this `host:port`, without a login")
	flags.StringVar(&n.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&n.logFormat, "log-format", "text", "text or json")
	flags.StringVar(&n.logFile, "log-file", "", "log to this `file`, which is rotated, in place of standard error")
	require(cmd, "addr", "meta", "secret-file")
	cmd.Args = cobra.NoArgs
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		defer func() { restartIfStarved(cmd.Context(), err, cmd.Name() == "meta") }()
		if err := checkAddrs(append([]string{n.addr}, n.metaAddrs...)...); err != nil {
			return err
		}
		shield()
		if n.name == "" {
			n.name = n.addr
		}
		if n.secret, err = secret.Load(n.secretFile); err != nil {
			return err
		}
		if err := n.startLog(); err != nil {
			return err
		}
		cores.Init()
		slog.Info("starting", "role", cmd.Name(), "addr", n.addr, "version", version())
		if err := run(cmd.Context()); !errors.Is(err, context.Canceled) || cmd.Context().Err() == nil {
			return err
		}
		return nil
	}
	return configurable(cmd)
}

func (n *node) listenAddr() string {
	host, port, _ := net.SplitHostPort(n.addr)
	return net.JoinHostPort(cmp.Or(n.listenHost, host), port)
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func checkAddrs(addrs ...string) error {
	for _, addr := range addrs {
		_, port, _ := net.SplitHostPort(addr)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
			return fmt.Errorf("%q is not an address: want host:port", addr)
		}
	}
	return nil
}

func (n *node) startLog() error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(n.logLevel)); err != nil {
		return fmt.Errorf("--log-level must be debug, info, warn or error, not %q", n.logLevel)
	}
	var out io.Writer = os.Stderr
	if n.logFile != "" {
		file, err := openLogFile(n.logFile, os.Stderr)
		if err != nil {
			return fmt.Errorf("--log-file: %w", err)
		}
		out = file
	}
	out = newPatientWriter(out)
	var handler slog.Handler
	switch options := (&slog.HandlerOptions{Level: level}); n.logFormat {
	case "text":
		handler = slog.NewTextHandler(out, options)
	case "json":
		handler = slog.NewJSONHandler(out, options)
	default:
		return fmt.Errorf("--log-format must be text or json, not %q", n.logFormat)
	}
	slog.SetDefault(slog.New(handler).With("node", n.name))
	return nil
}

// probe returns a readiness check that asks the node as `sluice status` would.
func (n *node) probe(role health.Role) func(context.Context) error {
	dialer := link.NewDialer(n.secret)
	return func(ctx context.Context) error {
		self := health.Node{Role: role, Addr: n.addr, Member: &health.Member{}}
		if self.Probe(ctx, dialer); !self.Healthy {
			return fmt.Errorf("%s %s", self.State, self.Problem)
		}
		return nil
	}
}

// errDraining gets 404, by which a load balancer knows to send no new clients and to leave the present ones alone.
var errDraining = errors.New("draining")

// serveHTTP serves the operator's endpoints for the life of the process.
func (n *node) serveHTTP(role health.Role, ready func(context.Context) error) error {
	if n.httpAddr == "" {
		return nil
	}
	listener, err := net.Listen("tcp", n.httpAddr)
	if err != nil {
		return fmt.Errorf("--http-addr: %w", err)
	}
	promauto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "sluice_node_ready", Help: "1 if /readyz succeeds, else 0.",
		ConstLabels: prometheus.Labels{"node": n.name, "role": string(role), "version": version()},
	}, func() float64 {
		if ready(context.Background()) != nil {
			return 0
		}
		return 1
	})
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		switch err := ready(r.Context()); {
		case errors.Is(err, errDraining):
			http.Error(w, err.Error(), http.StatusNotFound)
		case err != nil:
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		default:
			fmt.Fprintln(w, "ready")
		}
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 5 * time.Minute}
	go func() { slog.Error("the HTTP endpoints have stopped", "error", server.Serve(listener)) }()
	return nil
}
