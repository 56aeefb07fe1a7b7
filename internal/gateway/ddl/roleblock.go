package ddl

// Migrations create a role in a DO block in order to pass over one that exists. Other blocks do not get CREATEROLE, since their
// code could use a membership before it is checked. This one grants none, runs no user's code, and does the same on every shard.

func (c *change) isRoleBlock(source string) bool {
	if !c.read(source).OnlyCreatesRoles() {
		return false
	}
	u, cat := c.before.AnalyzeCode(c.read(source)), c.before
	runsCode := u.Code || u.Dynamic || u.AnyTable || cat.Hidden.Code || len(cat.Named("pg_roles"))+len(cat.Named("pg_user")) > 0
	return !runsCode && !u.Varies && u.Sets == nil
}

func (c *change) runRoleBlock(source string) error {
	return c.runGuarded(roles, func() error {
		if err := c.lock(); err != nil {
			return err
		}
		if !c.isRoleBlock(source) { // other DDL came first
			return c.runCode(source)
		}
		return c.everywhere(roles)
	})
}
