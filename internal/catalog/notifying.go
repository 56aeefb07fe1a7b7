package catalog

import "slices"

// Listeners hear the notifications of an insert's triggers in the order of its rows. So such a trigger has cues, though it makes no calls.
// Mostly the shards still run side by side: pg_notify then posts, and the gateway sends the notifications in order.

// NotifiesRowByRow reports whether any of these tables has such a trigger.
func (c *Catalog) NotifiesRowByRow(tables []uint32) bool {
	return c.anyTrigger(tables, c.notifiesForRows)
}

func (c *Catalog) notifiesForRows(t Trigger) bool {
	f := c.functionByOID[t.Function]
	return f != nil && f.Notifies && t.Row && t.On&(Insert|Update) != 0 // an upsert fires both
}

// PostsNotifications reports whether a statement with these effects notifies within itself, and never takes that back. It reaches these tables.
func (c *Catalog) PostsNotifications(e Effects, tables []uint32) bool {
	mayUndo := func(f *Function) bool { return f.Catches && (f.Notifies || f.AnyTable) }
	if e.AnyTable || (e.Catches || c.Hidden.Catches) && slices.ContainsFunc(c.functions, mayUndo) {
		return false
	}
	return c.Temporary == nil && !c.anyTrigger(tables, func(t Trigger) bool { return t.Deferrable && c.notifiesForRows(t) })
}

// DefersNotifications reports whether any deferrable trigger notifies for new rows.
func (c *Catalog) DefersNotifications() bool {
	return slices.ContainsFunc(c.relations, func(r *Relation) bool {
		return slices.ContainsFunc(r.Triggers, func(t Trigger) bool { return t.Deferrable && c.notifiesForRows(t) })
	})
}
