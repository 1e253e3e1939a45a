package accounts

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
)

// unescapeStoredGrants is unescapeGrantedDatabase for formats 2 and 3, which store the pattern.
func unescapeStoredGrants(user *mysql_db.User) {
	escaped := slices.DeleteFunc(user.PrivilegeSet.Copy().GetDatabases(), func(grants sql.PrivilegeSetDatabase) bool {
		return grants.Count() == 0 || patternUnescaper.Replace(grants.Name()) == grants.Name()
	})
	for _, grants := range escaped {
		user.PrivilegeSet.RemoveDatabase(grants.Name(), grants.ToSlice()...)
		restoreObjectGrants(user, grants.Name(), grants)
	}
	for _, grants := range escaped {
		user.PrivilegeSet.AddDatabase(patternUnescaper.Replace(grants.Name()), grants.ToSlice()...)
	}
}
