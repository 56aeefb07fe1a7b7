package micro

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pglogrepl"
	"github.com/spf13/cobra"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/follow"
)

// feedName is that of the table, its publication and the slot.
const feedName = "bench_feed"

type feed struct{}

func feedCommand() *cobra.Command {
	return drive.Command("feed", "Insert a row, and wait until a consumer of the change feed has it", 1000, feed{})
}

// The table is its own, since other scenarios would pay for a publication that an interrupted run has left.
var feedData = drive.Dataset{
	Name:   feedName,
	Tables: []drive.Table{{Name: feedName, Key: "id", Columns: "id bigint PRIMARY KEY, tag bigint NOT NULL, filler text NOT NULL"}},
	Reset:  []string{"TRUNCATE " + feedName},
}

var insertPublished = client.NewStatement("INSERT INTO " + feedName + " VALUES ($1, $2, '" + filler + "')")

func unpublish(ctx context.Context, env *drive.Env) error {
	slots, err := env.Int(ctx, "SELECT count(*) FROM pg_replication_slots WHERE slot_name = '"+feedName+"'")
	if err != nil {
		return err
	}
	if slots > 0 {
		conn, err := follow.Connect(ctx, env.Servers[0])
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		// Only this form waits for the server to notice that the consumer has left.
		if err := pglogrepl.DropReplicationSlot(ctx, conn, feedName, pglogrepl.DropReplicationSlotOptions{Wait: true}); err != nil {
			return err
		}
	}
	return env.Exec(ctx, "DROP PUBLICATION IF EXISTS "+feedName)
}

func (feed) Prepare(ctx context.Context, env *drive.Env) error {
	if env.Layout.System == drive.Citus {
		return errors.New("this scenario needs one stream for the whole cluster, which Citus lacks")
	}
	if err := unpublish(ctx, env); err != nil {
		return err
	}
	return feedData.Prepare(ctx, env)
}

func (feed) Workload(ctx context.Context, env *drive.Env) (*drive.Workload, error) {
	if err := alone(env); err != nil {
		return nil, err
	}
	if err := env.Exec(ctx, "CREATE PUBLICATION "+feedName+" FOR TABLE "+feedName,
		"SELECT pg_create_logical_replication_slot('"+feedName+"', 'pgoutput')"); err != nil {
		return nil, err
	}
	d := newDeliveries()
	send := func(c *client.Conn, id int64) error { return drive.NewStep(insertPublished, id, Tag(id)).Run(c) }
	work := d.workload(ctx, env, "feed", send, func(ctx context.Context) error {
		stream := follow.Open(ctx, env.Servers[len(env.Servers)-1], feedName, 0)
		for e := range stream.Events {
			if insert, ok := e.Message.(*pglogrepl.InsertMessage); ok {
				id, err := publishedID(insert.Tuple.Columns)
				if err == nil {
					err = d.arrive(id)
				}
				if err != nil {
					env.Wrong("feed: %v", err)
				}
			}
			if e.Through != 0 {
				stream.Confirm(e.Through)
			}
		}
		return stream.Close()
	})
	check := work.Check
	work.Check = func(ctx context.Context) error { return errors.Join(check(ctx), unpublish(ctx, env)) }
	return work, nil
}

// publishedID checks a row against its id.
func publishedID(row []*pglogrepl.TupleDataColumn) (int64, error) {
	if len(row) != 3 {
		return 0, fmt.Errorf("a row has %d columns", len(row))
	}
	id, err := strconv.ParseInt(string(row[0].Data), 10, 64)
	if err == nil && (string(row[1].Data) != strconv.FormatInt(Tag(id), 10) || string(row[2].Data) != filler) {
		err = fmt.Errorf("row %d is not as it was inserted", id)
	}
	return id, err
}
