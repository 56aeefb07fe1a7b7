package micro

import (
	"context"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

type notify struct{}

func notifyCommand() *cobra.Command {
	return drive.Command("notify", "Send a notification, and wait until its listener has it", 16, notify{})
}

func (notify) Prepare(context.Context, *drive.Env) error { return nil }

var sendNotification = client.NewStatement("SELECT pg_notify('bench', $1::bigint::text)")

func (notify) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if err := alone(env); err != nil {
		return nil, err
	}
	// The first session is on the first server, so a lone one is heard from another.
	listener, err := env.Servers.Connect(ctx, len(env.Servers)-1)
	if err != nil {
		return nil, err
	}
	if _, err := listener.Query("LISTEN bench"); err != nil {
		listener.Close()
		return nil, err
	}
	d := newDeliveries()
	send := func(c *client.Conn, message int64) error { return drive.NewStep(sendNotification, message).Run(c) }
	return d.workload(ctx, env, "notify", send, func(ctx context.Context) error {
		defer listener.Close()
		defer context.AfterFunc(ctx, listener.Interrupt)()
		for {
			payload, err := listener.AwaitNotification()
			if err != nil {
				return err
			}
			message, err := strconv.ParseInt(payload, 10, 64)
			if err == nil {
				err = d.arrive(message)
			}
			if err != nil {
				env.Wrong("notify: %v", err)
			}
		}
	}), nil
}
