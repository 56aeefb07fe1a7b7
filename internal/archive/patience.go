package archive

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/sluicedb/sluice/internal/alarm"
)

const leastPause, longestPause = 100 * time.Millisecond, 10 * time.Second

// patience repeats requests that a store may yet answer. The nil one tries once.
type patience struct {
	ctx   context.Context
	limit time.Duration
}

// Patient returns a Shard for those who have much to lose by giving up. If it is in a bucket, a read or a part of
// a base backup that fails is tried again, until it has got no further for so long or ctx ends. It is not for other writes.
func (s Shard) Patient(ctx context.Context, limit time.Duration) Shard {
	if b, ok := s.store.(*bucket); ok {
		s.store = b.withPatience(&patience{ctx, limit})
	}
	return s
}

func (b *bucket) withPatience(p *patience) *bucket {
	return &bucket{name: b.name, client: b.client, patience: p}
}

// outage is the error of a request that a store may yet answer.
type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

// IsOutage reports whether an error comes from an object store that is away, and so says nothing about a file.
func IsOutage(err error) bool { return errors.As(err, new(outage)) }

func (p *patience) try(path string, read func(context.Context) error) error {
	if p == nil {
		return read(context.Background())
	}
	err := read(p.ctx)
	for since := time.Now(); err != nil && p.waits(path, err, since); {
		err = read(p.ctx)
	}
	return err
}

// waits reports whether a request that has failed since some time should be made again, and pauses if so.
func (p *patience) waits(path string, err error, since time.Time) bool {
	if p == nil || isFinal(err) || time.Since(since) >= p.limit || p.ctx.Err() != nil {
		return false
	}
	slog.Warn("the store has failed a request, which is made again", "path", path, "error", err)
	return alarm.Sleep(p.ctx, min(max(time.Since(since)/2, leastPause), longestPause))
}

// isFinal reports whether a store has turned a request down, and would do so again.
func isFinal(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	status := answer.StatusCode
	return errors.Is(err, errOtherRange) ||
		status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests && answer.Code != "RequestTimeout"
}
