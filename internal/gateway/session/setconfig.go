package session

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// configArguments are set_config's name, value and is_local, with nil for NULL.
type configArguments [3]*string

// setConfig runs a SELECT of calls of set_config, and returns its rows.
func (s *session) setConfig(p *portal, config *plan.SetConfig) ([][]any, error) {
	var rows [][]any
	for _, call := range config.Calls {
		list, err := s.configArguments(p, call)
		if err != nil || list == nil {
			return nil, err
		}
		if err := s.checkConfigRows(p, config, call, list); err != nil {
			return nil, err
		}
		for i, args := range list {
			value, err := s.callSetConfig(args)
			if err != nil {
				return nil, err
			}
			if i == len(rows) {
				rows = append(rows, nil)
			}
			rows[i] = append(rows[i], value)
		}
	}
	return rows, nil
}

// checkConfigRows refuses the arguments of several rows if PostgreSQL, which computes each after the call for the last, could get others.
func (s *session) checkConfigRows(p *portal, config *plan.SetConfig, call plan.SetConfigCall, list []*configArguments) error {
	if len(list) == 1 {
		return nil
	}
	st, err := s.newStatement(call.Query, "", p.statement.params, nil)
	if err != nil {
		return err
	}
	q, ok := st.plan.Statement.(*plan.Query)
	isRead := func(args *configArguments) bool {
		name := strings.ToLower(*cmp.Or(args[0], new("")))
		return q.Basis.Settings.Has(name) || q.Basis.Role && (name == "role" || name == "session_authorization")
	}
	if !ok || len(config.Calls) > 1 || q.Modifies || slices.ContainsFunc(list[:len(list)-1], isRead) {
		return sqlerr.Unsupported("Call it once for each setting.", "set_config cannot be called for several rows that may depend on those settings")
	}
	return nil
}

// configArguments evaluates a call's arguments, for each row of its query.
func (s *session) configArguments(p *portal, call plan.SetConfigCall) (list []*configArguments, err error) {
	if call.Query == "" && !p.needsCast(call) {
		args := new(configArguments)
		for i, v := range [...]physical.Value{call.Name, call.Value, call.Local} {
			if args[i], err = p.argument(v); err != nil {
				return nil, err
			}
		}
		return append(list, args), nil
	}
	bound, err := frontend.DecodeArguments(p.bind)
	if err != nil {
		return nil, err
	}
	var messages []byte
	types, bind := p.statement.params, bound.WithResultFormats(nil)
	if call.Query == "" && !slices.ContainsFunc(types, func(oid uint32) bool { return oid >= catalog.FirstUserOID }) {
		// Built-in casts read nothing, and must not give the transaction its snapshot.
		messages, err = s.ask(anyShard, s.settings.Current, shardwire.Statement{SQL: call.Cast, ParamTypes: types, Bind: bind, Effect: shardwire.Reads, Access: shardwire.Harmless})
	} else {
		messages, err = s.collect(cmp.Or(call.Query, call.Cast), types, bind)
	}
	if err != nil {
		return nil, withoutPosition(err)
	}
	rows, err := pgwire.Rows(messages)
	for _, row := range rows {
		args := new(configArguments)
		for i, value := range row {
			if value != nil {
				args[i] = new(string(value))
			}
		}
		list = append(list, args)
	}
	return list, err
}

// needsCast reports whether a call's casts do more than turn text into text.
func (p *portal) needsCast(call plan.SetConfigCall) bool {
	isText := func(oid uint32) bool { return oid == pgtype.TextOID || oid == pgtype.VarcharOID }
	return call.Cast != "" && slices.ContainsFunc([]physical.Value{call.Name, call.Value, call.Local}, func(v physical.Value) bool {
		return v.Type == pgtype.BPCharOID || v.Cast != 0 && (!isText(v.Cast) || !isText(p.statement.params[v.Param-1]))
	})
}

// configParams returns the types of a SELECT of set_config's parameters, as far as computed arguments tell.
func (s *session) configParams(config *plan.SetConfig, declared []uint32) ([]uint32, error) {
	if config.Arguments == "" {
		return declared, nil
	}
	st, err := s.newStatement(config.Arguments, "", declared, nil)
	if err == nil {
		err = s.describeFirst(st)
	}
	if err != nil {
		return nil, withoutPosition(err)
	}
	return append([]uint32{}, st.params...), nil
}

func (s *session) callSetConfig(args *configArguments) (value string, err error) {
	if args[0] == nil {
		return "", sqlerr.New("22004", "SET requires parameter name")
	}
	name, local := strings.ToLower(*args[0]), "off"
	if args[2] != nil {
		if local, err = settings.Boolean("is_local", strings.TrimSpace(*args[2])); err != nil {
			return "", err
		}
	}
	if err := s.change(name, args[1], local == "on"); err != nil {
		return "", err
	}
	value, known := s.known(s.settings.Current, name)
	if !known && !strings.Contains(name, ".") {
		return s.show(name)
	}
	return value, nil
}

// argument returns a constant or parameter as text, or nil for NULL.
func (p *portal) argument(v physical.Value) (*string, error) {
	if v.Param == 0 {
		if v.Null {
			return nil, nil
		}
		return &v.Text, nil
	}
	args, err := frontend.DecodeArguments(p.bind)
	if err != nil {
		return nil, err
	}
	value, oid := args.Value(v.Param-1), p.statement.params[v.Param-1]
	switch n := len(value); {
	case value == nil:
		return nil, nil
	case oid == pgtype.BPCharOID:
		return new(strings.TrimRight(string(value), " ")), nil
	case args.ParamFormats.At(v.Param-1) == 0, oid == pgtype.TextOID, oid == pgtype.VarcharOID, oid == pgtype.NameOID:
		return new(string(value)), nil
	case oid == pgtype.BoolOID && n == 1:
		return new(strconv.FormatBool(value[0] != 0)), nil
	case oid == pgtype.Int2OID && n == 2, oid == pgtype.Int4OID && n == 4, oid == pgtype.Int8OID && n == 8:
		var wide [8]byte
		copy(wide[:], value)
		return new(strconv.FormatInt(int64(binary.BigEndian.Uint64(wide[:]))>>(64-8*n), 10)), nil
	}
	return nil, sqlerr.Unsupported("Send it as text.", "parameter $%d of this statement cannot be read in binary format", v.Param)
}
