package machine

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/alarm"
)

const (
	tripEvery = 50 * time.Millisecond
	patience  = time.Second // for a node's metrics and for a round trip
	maxEvery  = time.Minute
)

type recorder struct {
	name            string
	every, duration time.Duration
	nodes, peers    []string

	fs        procfs.FS
	at        time.Time
	kernel    Kernel
	processes processes
	metrics   map[string]map[string]float64
}

// RecordCommand returns `sluice bench record`.
func RecordCommand() *cobra.Command {
	r := &recorder{metrics: map[string]map[string]float64{}}
	cmd := &cobra.Command{
		Use:     "record",
		Short:   "Print what this machine's processors, disks and network do, for `sluice bench machines`",
		Example: "  sluice bench record --duration 11m --peers 10.0.0.2:9100,10.0.0.3:9100 > $(hostname).jsonl",
		Args:    cobra.NoArgs,
		RunE:    func(cmd *cobra.Command, _ []string) error { return r.run(cmd.Context(), cmd.OutOrStdout()) },
	}
	host, _ := os.Hostname()
	f := cmd.Flags()
	f.StringVar(&r.name, "name", host, "the machine's name in the report")
	f.DurationVar(&r.every, "every", 5*time.Second, "time between samples")
	f.DurationVar(&r.duration, "duration", time.Minute, "how long to record")
	f.StringSliceVar(&r.nodes, "metrics", nil, "the http-addr `addresses` of this machine's nodes, to record their metrics too")
	f.StringSliceVar(&r.peers, "peers", nil, "`addresses` at which other machines listen, to time TCP handshakes with them")
	return cmd
}

func (r *recorder) run(ctx context.Context, out io.Writer) (err error) {
	if r.every < time.Second || r.every > maxEvery || r.duration < r.every {
		return errors.New("--every is from 1s to 1m, and at most --duration")
	}
	if r.fs, err = procfs.NewDefaultFS(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	trips := make(chan float64, 2*maxEvery/tripEvery)
	go timeTrips(ctx, r.peers, trips)
	if _, err := r.sample(ctx); err != nil {
		return err
	}
	// Samples fall on multiples of the interval, so that those of all machines cover the same spans.
	for end := time.Now().Add(r.duration); r.at.Before(end) && alarm.Sleep(ctx, time.Until(time.Now().Truncate(r.every).Add(r.every))); {
		sample, err := r.sample(ctx)
		if err != nil {
			return err
		}
		for range len(trips) {
			sample.RoundTrips = append(sample.RoundTrips, <-trips)
		}
		if err := json.NewEncoder(out).Encode(sample); err != nil {
			return err
		}
	}
	return nil
}

func (r *recorder) sample(ctx context.Context) (Sample, error) {
	now := time.Now()
	kernel, cores, err := readKernel(r.fs)
	if err != nil {
		return Sample{}, err
	}
	processes, err := readProcesses(r.fs)
	if err != nil {
		return Sample{}, err
	}
	sample := Sample{
		Machine: r.name, At: float64(now.UnixMilli()) / 1000, Seconds: now.Sub(r.at).Seconds(), Cores: cores,
		Kernel: kernel.since(r.kernel), Groups: processes.since(r.processes), Metrics: map[string]map[string]float64{},
	}
	r.at, r.kernel, r.processes = now, kernel, processes
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, node := range r.nodes {
		if values := scrape(ctx, node); values != nil {
			sample.Metrics[node], r.metrics[node] = metricsSince(values, r.metrics[node]), values
		}
	}
	return sample, nil
}

// timeTrips times handshakes with one peer after another. The peer's kernel answers them, so no server's queue is in the time.
func timeTrips(ctx context.Context, peers []string, trips chan<- float64) {
	dialer := net.Dialer{Timeout: patience}
	for i := 0; len(peers) > 0 && alarm.Sleep(ctx, tripEvery); i++ {
		peer, err := net.ResolveTCPAddr("tcp", peers[i%len(peers)])
		if err != nil {
			continue
		}
		conn, err := dialer.DialContext(ctx, "tcp", peer.String())
		if err != nil {
			continue
		}
		trip, err := handshakeTime(conn.(*net.TCPConn))
		_ = conn.Close()
		if err == nil && len(trips) < cap(trips) {
			trips <- trip.Seconds() * 1000
		}
	}
}

// handshakeTime asks the kernel, whose figure leaves out this process's own wait for a processor.
func handshakeTime(conn *net.TCPConn) (trip time.Duration, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	var info *unix.TCPInfo
	controlErr := raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) })
	if err = errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	return time.Duration(info.Rtt) * time.Microsecond, nil
}
