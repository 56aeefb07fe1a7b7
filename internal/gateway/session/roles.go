package session

import (
	"cmp"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/session/settings"
)

// Shards know a session's roles by name, but a name may change, or pass to another role.
// So the session keeps their OIDs, and takes the names from the catalog that it plans with.

// followRoles brings the names of the session's roles in line with cat.
func (s *session) followRoles(cat *catalog.Catalog) {
	s.user = nameOf(cat, cmp.Or(s.delegateOID, s.userOID), s.user)
	s.env.Role = s.user
	v := s.settings.Current
	if name := nameOf(cat, v.RoleOID, v.Role); name != v.Role {
		s.settings.Current = v.WithRole(name, v.RoleOID)
	}
}

// droppedRole stands for a role that is gone. PostgreSQL reserves the prefix, so shards refuse it.
const droppedRole = "pg_dropped_role"

// nameOf returns a role's present name. The catalog does not list PostgreSQL's predefined roles, whose oid is zero.
func nameOf(cat *catalog.Catalog, oid uint32, last string) string {
	if oid == 0 {
		return last
	}
	if role := cat.RoleByOID(oid); role != nil {
		return role.Name
	}
	return droppedRole
}

// setRole runs SET ROLE to a name that a shard has accepted.
func (s *session) setRole(name string, local bool) error {
	if name != "none" && s.env.Catalog.Role(name) == nil && s.tx.private == nil {
		if _, err := s.refresh(); err != nil { // another gateway may just have made it
			return err
		}
	}
	var oid uint32
	if role := s.env.Catalog.Role(name); role != nil {
		oid = role.OID
	}
	s.settings.SetRole(name, oid, local)
	return nil
}

// roleHasChanged reports whether the current role is another than under earlier settings.
func (s *session) roleHasChanged(then *settings.Values) bool {
	name := func(v *settings.Values) string {
		if v.Role == "" {
			return s.user
		}
		return nameOf(s.env.Catalog, v.RoleOID, v.Role)
	}
	return name(then) != name(s.settings.Current)
}
