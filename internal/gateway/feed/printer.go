package feed

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/feed/spelling"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// printer has shard 0 print values under a consumer's settings. It is a spelling.Server.
type printer struct {
	store    store
	settings shardwire.Settings
}

// newPrinter keeps only the settings that decide a spelling, since it works as the superuser.
func newPrinter(st store, all shardwire.Settings) *printer {
	p := &printer{store: st}
	for _, setting := range spelling.Settings {
		if value, isSet := all.Lookup(setting.Name); isSet {
			p.settings += shardwire.Settings(setting.Name + "\x00" + value + "\x00")
		}
	}
	return p
}

// differingTypes returns the built-in types that the consumer wants in another spelling than they were captured in.
func (p *printer) differingTypes(ctx context.Context) (types []uint32, err error) {
	var names []string
	for _, setting := range spelling.Settings {
		names = append(names, setting.Name)
	}
	values, err := p.ask(ctx, shardwire.Statement{SQL: "SELECT current_setting(name) FROM unnest($1::text[]) name", Bind: pgwire.TextBind(array(names))})
	for i, value := range values {
		if setting := spelling.Settings[i]; !setting.AsCaptured.Match(value) {
			types = append(types, setting.Types...)
		}
	}
	return types, err
}

func (p *printer) Print(ctx context.Context, oid uint32, values [][]byte) (printed [][]byte, err error) {
	all, err := pgtype.NewMap().Encode(pgtype.TextArrayOID, pgtype.BinaryFormatCode, values, nil)
	if err != nil {
		return nil, err
	}
	statement := shardwire.Statement{
		SQL: "SELECT pg_sluice.read_values($1, $2)", ParamTypes: []uint32{oid, pgtype.TextArrayOID},
		Bind: bind(false, []any{[]byte(nil), all}), Options: shardwire.Once,
	}
	err = persist(ctx, func() (err error) { printed, err = p.ask(ctx, statement); return err })
	// They may be fields of a composite type that has been altered since, or too large to come back. That must not stop the stream.
	if err != nil && (strings.HasPrefix(sqlerr.From(err).Code, "22") || sqlerr.From(err).Code == sqlerr.CodeLimit) {
		return values, nil
	}
	return printed, err
}

func (p *printer) Catalog(ctx context.Context) (cat *catalog.Catalog, err error) {
	err = persist(ctx, func() (err error) { cat, err = p.store.Schema.Refresh(ctx); return err })
	return cat, err
}

// ask returns a query's first column.
func (p *printer) ask(ctx context.Context, s shardwire.Statement) (values [][]byte, err error) {
	s.Access = shardwire.Harmless
	messages, _, err := p.store.Shards.Read(ctx, 0, shardwire.Request{Settings: p.settings, Statements: []shardwire.Statement{s}})
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	return slices.Concat(rows...), err
}

// persist tries again while shard 0 is away, until ctx ends.
func persist(ctx context.Context, try func() error) error {
	for {
		if err := try(); !passes(err) || !alarm.Sleep(ctx, gather) {
			return err
		}
	}
}
