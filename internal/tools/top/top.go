// Package top shows a cluster's live figures in a terminal.
//
// It asks gateways through their SQL views and primaries through the link, so
// it needs nothing but the cluster's secret. It only reads, and a node that
// does not answer is shown as such and delays a frame by at most askLimit.
package top

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/term"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
	"github.com/sluicedb/sluice/internal/tools/health"
)

// Config says what to watch, and for how long.
type Config struct {
	// Status lists and probes the nodes.
	Status func(context.Context) (health.Report, error)
	Secret secret.Secret
	// Password is that of the role "sluice", if it has been changed.
	Password string
	Interval time.Duration
	// Frames is how many to show. Zero goes on until the context ends.
	Frames int
}

// Run draws frames on out: in place on a terminal, and else one after another.
func Run(ctx context.Context, config Config, out *os.File) error {
	s := &sampler{config: config, dialer: link.NewDialer(config.Secret)}
	defer s.close()
	before := s.sample(ctx)
	if before.err != nil {
		return before.err
	}
	draw := func(lines []string) { fmt.Fprint(out, strings.Join(lines, "\n"), "\n\n") }
	if config.Frames == 0 && term.IsTerminal(int(out.Fd())) {
		const enter, leave = "\x1b[?1049h\x1b[?25l\x1b[?7l", "\x1b[?7h\x1b[?25h\x1b[?1049l" // another screen, no cursor, no wrapping
		fmt.Fprint(out, enter)
		defer fmt.Fprint(out, leave)
		draw = func(lines []string) {
			width, height, _ := term.GetSize(int(out.Fd()))
			redraw(out, lines, max(width, 20), max(height, 2))
		}
	}
	ticker := time.NewTicker(config.Interval)
	defer ticker.Stop()
	for n := 0; config.Frames == 0 || n < config.Frames; n++ {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		now := s.sample(ctx)
		if ctx.Err() != nil {
			break
		}
		draw(frame(before, now))
		before = now
	}
	return nil
}

func redraw(out io.Writer, lines []string, width, height int) {
	if len(lines) > height {
		lines = append(lines[:height-1], fmt.Sprintf("... and %d more lines; --frames 1 prints all", len(lines)-height+1))
	}
	for i := range lines {
		lines[i] = fmt.Sprintf("\x1b[2K%.*s", width, lines[i])
	}
	fmt.Fprint(out, "\x1b[H", strings.Join(lines[:len(lines)-1], "\n"), "\n\x1b[J", lines[len(lines)-1])
}
