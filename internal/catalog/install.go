package catalog

import (
	"embed"
	"io/fs"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shardkey"
)

// The scripts run in the order of their names. A function marked :PRIVILEGED runs as the superuser, so it
// checks the node's token or the caller's rights first, and never evaluates a user's expression.
// The others run with their caller's rights, which do not reach Sluice's tables.
//
//go:embed sql/*.sql
var scripts embed.FS

// Install returns the SQL that prepares a new shard. The primary runs it once, as
// superuser, in one transaction. Password is that of the default role.
func Install(shard, shards int, password string) string {
	var sql strings.Builder
	sql.WriteString("SET LOCAL search_path = pg_catalog;\n" + shardkey.SQL(shards))
	names, _ := fs.Glob(scripts, "sql/*.sql") // the files are embedded, so neither call can fail
	for _, name := range names {
		script, _ := scripts.ReadFile(name)
		sql.Write(script)
	}
	return strings.NewReplacer(
		":PRIVILEGED", "SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off SET max_parallel_workers_per_gather = 0",
		":SHARDS", strconv.Itoa(shards), ":SHARD", strconv.Itoa(shard),
		":FORMAT", strconv.Itoa(format), ":PASSWORD", Literal(password),
	).Replace(sql.String())
}

// Literal returns a string as SQL, whatever standard_conforming_strings says.
func Literal(s string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(s) + "'"
}
