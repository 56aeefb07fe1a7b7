package session

import (
	"encoding/hex"
	"encoding/json"
	"net"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// Session returns what sluice.session_value reads on a shard.
func (h host) Session() string {
	values := map[string]string{}
	for _, name := range routine.SessionSettings {
		values[name] = h.Setting(name)
	}
	for end, addr := range map[string]net.Addr{"client": h.client, "server": h.local} {
		if tcp, ok := addr.(*net.TCPAddr); ok {
			values[end+" address"], values[end+" port"] = tcp.IP.String(), strconv.Itoa(tcp.Port)
		}
	}
	if pid := h.locks.Backend(); pid != "" {
		values["lock keeper"] = pid
	}
	text, _ := json.Marshal(values) // strings always encode
	return hex.EncodeToString(text)
}

// showAll returns the rows of SHOW ALL. That statement itself would give the backend's values.
func (s *session) showAll() (values [][]any, err error) {
	messages, err := s.collect("SELECT name, pg_catalog.current_setting(name), short_desc FROM pg_catalog.pg_settings", nil, nil)
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	for _, row := range rows {
		values = append(values, []any{string(row[0]), string(row[1]), string(row[2])})
	}
	return values, err
}
