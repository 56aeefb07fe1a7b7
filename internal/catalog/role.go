package catalog

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Role is a PostgreSQL role.
type Role struct {
	// OID is the role's on shard 0. Its name may change, or pass to another role.
	OID  uint32 `json:"-"`
	Name string
	// CanLogin says that the role has LOGIN, and NoConnect that it lacks CONNECT on the database.
	CanLogin, NoConnect bool
	// Monitors says that it has the rights of a role named sluice_monitor.
	Monitors bool
	// Replicates says that it has REPLICATION.
	Replicates bool
	// Verifier is "SCRAM-SHA-256$iterations:salt$storedkey:serverkey", or empty if there is no usable password.
	Verifier string
	// ValidUntil is when the password expires, or zero.
	ValidUntil time.Time
	// Settings are the defaults from ALTER ROLE SET, by lower-case name. The
	// gateway applies them; backends do not.
	Settings map[string]string
	// Closed lists the schemas that the role may not use, which PostgreSQL leaves out of its search path.
	Closed []string
}

// RoleByOID returns a role, or nil.
func (c *Catalog) RoleByOID(oid uint32) *Role { return c.roleByOID[oid] }

// Path is the list of schemas in which unqualified names are sought.
type Path []string

// DefaultSearchPath is the server's default for search_path.
const DefaultSearchPath = `"$user", public`

var pathElement = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s\v,]+`)

// MaxName is the length in bytes to which PostgreSQL cuts names.
const MaxName = 63

// cutName cuts a name between two characters, as PostgreSQL does wherever it reads one.
func cutName(name string) string { return strings.ToValidUTF8(name[:min(len(name), MaxName)], "") }

// Path resolves a value of search_path for a role.
func (c *Catalog) Path(role, searchPath string) Path {
	var path Path
	for _, schema := range pathElement.FindAllString(searchPath, -1) {
		if len(schema) > 1 && schema[0] == '"' {
			schema = strings.ReplaceAll(schema[1:len(schema)-1], `""`, `"`)
		} else {
			schema = routine.FoldCase(schema)
		}
		if schema = cutName(schema); schema == "$user" {
			schema = role
		}
		if r := c.roles[role]; r == nil || !slices.Contains(r.Closed, schema) {
			path = append(path, schema)
		}
	}
	return path
}
