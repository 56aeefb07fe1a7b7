package catalog

// Install returns the SQL that prepares a new shard. The primary runs it once, as
// superuser, in one transaction. Password is that of the default role.
func Install(shard, shards int, password string) string {
	return ""
}
