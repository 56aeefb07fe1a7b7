package execute

import (
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/calls"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// serveLock has the session take or release an advisory lock for a call.
func (c *calling) serveLock(env *Env, call *shardwire.Call, lock *plan.AdvisoryLock) (string, error) {
	var key []int64
	for _, o := range lock.Operands {
		text := &o.Text
		if o.Param > 0 && o.Param <= len(call.Values) {
			text = call.Values[o.Param-1]
		}
		if text == nil {
			continue
		}
		n, err := strconv.ParseInt(*text, 10, 64/len(lock.Operands))
		if err != nil {
			return "", errNotCallable(call)
		}
		key = append(key, n)
	}
	var result []byte // NULL for a NULL key
	if len(key) == len(lock.Operands) {
		unnest, err := env.nesting.Nest(false)
		if err != nil {
			return "", err
		}
		defer unnest()
		got, warning, err := env.Host.AdvisoryLock(env, lock, key)
		if err == nil {
			err = c.kept.notices.add(warning)
		}
		if result = strconv.AppendBool(nil, got); err != nil {
			return "", err
		}
	}
	answer := calls.Answer{Want: routine.Want(call.Want), Command: "SELECT", HasRows: true, Columns: []plan.Column{{Name: lock.Column, Type: pgtype.BoolOID}}}
	if err := answer.Add([][]byte{result}); err != nil {
		return "", err
	}
	return answer.SQL(env.Catalog, 1)
}
