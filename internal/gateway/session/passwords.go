package session

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// passwordPatience is how long a login waits for the latest passwords, while some shard answers.
	passwordPatience = 10 * time.Second
	// silentShards is how long all shards must be silent for a login to do without them.
	silentShards = time.Second
)

var errNoShardAnswers = errors.New("no shard answers")

// confirmPasswords brings the cached catalog up to date, since a password may just have changed. That waits for
// DDL whose commit is in doubt. Without any shard the cache must do, or nobody could look into the gateway then.
func (srv *Server) confirmPasswords() error {
	limited, cancel := context.WithTimeout(context.Background(), passwordPatience)
	defer cancel()
	ctx, giveUp := context.WithCancelCause(limited)
	defer giveUp(nil)
	defer time.AfterFunc(confirmTimeout, func() {
		asking, cancel := context.WithTimeout(ctx, silentShards)
		defer cancel()
		if !srv.config.Shards.AnotherServes(asking) {
			giveUp(errNoShardAnswers)
		}
	}).Stop()
	for {
		if _, err := srv.config.Schema.Refresh(ctx); err == nil {
			return nil
		}
		if !alarm.Sleep(ctx, confirmTimeout) {
			break
		}
	}
	if errors.Is(context.Cause(ctx), errNoShardAnswers) {
		return nil
	}
	return sqlerr.New("57P03", "the latest passwords cannot be read yet: a change of the schema may be in doubt")
}
