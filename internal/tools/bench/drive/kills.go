package drive

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/tools/health"
)

const (
	watchEvery = 100 * time.Millisecond
	// settling is how long after a new primary serves the failover still counts as going on.
	settling = time.Second
)

// Kills crashes nodes of a local cluster during a run.
type Kills struct {
	// CountPrepared also watches the prepared transactions that they strand, which costs every primary some time.
	CountPrepared bool

	gatewayAt, primaryAt time.Duration
}

// BindKills adds the flags.
func (k *Kills) BindKills(cmd *cobra.Command) {
	cmd.Flags().DurationVar(&k.gatewayAt, "kill-gateway", 0, "kill the first gateway of the local cluster this long into the run; sluice up brings it back")
	cmd.Flags().DurationVar(&k.primaryAt, "kill-primary", 0, "the same for the primary of its last shard, which needs three members")
}

// AddKills has the kills that the flags ask for happen beside the work.
func (k *Kills) AddKills(work *Workload, env *Env) error {
	switch {
	case k.gatewayAt == 0 && k.primaryAt == 0:
		return nil
	case env.Local == nil || env.Processes > 1:
		return errors.New("killing a node needs --dir, and one process")
	case k.primaryAt != 0 && env.Local.Spec.Replicas == 1:
		return errors.New("--kill-primary needs three members in each shard")
	}
	work.Beside = append(work.Beside, func(ctx context.Context) {
		w := &watch{env: env, ctx: ctx, report: env.Local.Status(ctx), dialer: link.NewDialer(env.Local.Secret), Kills: *k}
		defer w.dialer.Close()
		if err := w.run(); err != nil {
			env.Wrong("killing a node: %v", err)
		}
	})
	return nil
}

type watch struct {
	env    *Env
	ctx    context.Context
	report health.Report
	dialer *link.Dialer
	victim string
	Kills  // whose times are zero once done
	// endOutage is set from the primary's kill until the failover has settled.
	endOutage      func()
	killed, served time.Time
}

func (w *watch) run() error {
	for alarm.Sleep(w.ctx, watchEvery) {
		at := time.Since(w.env.Start)
		switch {
		case w.gatewayAt > 0 && at > w.gatewayAt:
			w.gatewayAt = 0
			if err := w.kill(w.env.Local.Nodes()[0].Name); err != nil {
				return err
			}
		case w.primaryAt > 0 && at > w.primaryAt:
			victim, ok := w.findPrimary(w.env.Layout.Shards - 1)
			if !ok { // a busy one may not have answered in time
				continue
			}
			w.primaryAt, w.victim, w.killed, w.endOutage = 0, victim.Name, time.Now(), w.env.Outage()
			if err := w.kill(victim.Name); err != nil {
				return err
			}
		case w.endOutage != nil:
			w.followFailover()
		}
		if w.CountPrepared {
			w.countPrepared()
		}
	}
	if w.primaryAt > 0 && time.Since(w.env.Start) > w.primaryAt {
		return errors.New("the last shard had no primary to kill")
	}
	if !w.killed.IsZero() && w.served.IsZero() {
		w.env.Miss("no new primary served before the run ended")
	}
	return nil
}

// findPrimary asks only one shard's members, on links that stay open. The whole cluster's status waits
// for its slowest node, which under overload made kills seconds late, and failovers seem seconds longer.
func (w *watch) findPrimary(shard int) (health.Node, bool) {
	var probes sync.WaitGroup
	for i := range w.report.Nodes {
		if n := &w.report.Nodes[i]; n.Member != nil && n.Shard == shard {
			if n.Primary = false; n.Name != w.victim {
				probes.Go(func() { n.Probe(w.ctx, w.dialer) })
			}
		}
	}
	probes.Wait()
	return w.report.Primary(shard)
}

func (w *watch) kill(node string) error {
	w.env.Note("killing %s", node)
	return w.env.Local.Kill(node)
}

func (w *watch) followFailover() {
	if w.served.IsZero() {
		if next, ok := w.findPrimary(w.env.Layout.Shards - 1); ok {
			w.env.Note("%s serves as primary", next.Name)
			w.served = time.Now()
			w.env.Observe("failover_ms", w.served.Sub(w.killed).Seconds()*1000)
		}
	} else if time.Since(w.served) > settling {
		w.endOutage()
		w.endOutage = nil
	}
}

func (w *watch) countPrepared() {
	var all float64
	for shard := range w.env.Layout.Shards {
		node, known := w.report.Primary(shard)
		if !known && w.killed.IsZero() { // it was too busy to answer
			node, _ = w.findPrimary(shard)
		}
		asked := time.Now()
		gauges, err := scrape(w.ctx, node.HTTPAddr)
		if err != nil {
			continue // it has been killed
		}
		prepared, inDoubt := gauges["sluice_shard_prepared"], gauges["sluice_shard_in_doubt"]
		all += prepared
		w.env.Observe("prepared_on_one_shard", prepared)
		switch {
		case w.killed.IsZero():
			w.env.Observe("in_doubt_before_failover", inDoubt)
		case !w.served.IsZero() && inDoubt == 0:
			w.env.Observe("in_doubt_after_failover_ms", 0)
		case !w.served.IsZero():
			w.env.Observe("in_doubt_after_failover_ms", asked.Sub(w.served).Seconds()*1000)
		}
	}
	w.env.Observe("prepared_on_all_shards", all)
}

// scrape returns a node's metrics that have no labels.
func scrape(ctx context.Context, addr string) (map[string]float64, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/metrics", addr), nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	values, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		name, text, _ := strings.Cut(lines.Text(), " ")
		if value, err := strconv.ParseFloat(text, 64); err == nil {
			values[name] = value
		}
	}
	return values, lines.Err()
}
