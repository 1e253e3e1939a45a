package accounts

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/mysql_db"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"rangefill/internal/sqlengine/sqlerror"
)

// isRevokingAllLevels recognizes REVOKE ALL PRIVILEGES, GRANT OPTION and REVOKE ALL ON *.*, which are equal in MySQL.
func isRevokingAllLevels(revoke *plan.Revoke) bool {
	return revoke.PrivilegeLevel == plan.PrivilegeLevel{Database: "*", TableRoutine: "*"} && revoke.ObjectType == plan.ObjectType_Any &&
		revoke.Privileges[0].Type == plan.PrivilegeType_All
}

// revokePrivileges executes REVOKE on all levels, for which the engine would remove only the global grants,
// or below the global level, where it would not report a missing grant.
func revokePrivileges(ctx *sql.Context, draft *mysql_db.MySQLDb, revoke *plan.Revoke, syntax *ast.RevokePrivilege) error {
	database, object := cmp.Or(revoke.PrivilegeLevel.Database, ctx.GetCurrentDatabase()), revoke.PrivilegeLevel.TableRoutine
	if database == "" {
		return sql.ErrNoDatabaseSelected.New()
	}
	editor := draft.Editor()
	defer editor.Close()
	for _, name := range revoke.Users {
		user, _ := editor.GetUser(getAccountName(name))
		previous := user.PrivilegeSet.Copy()
		var err error
		missingCode := sqlerror.NoTableGrant
		switch {
		case isRevokingAllLevels(revoke):
			user.PrivilegeSet.ClearAll()
			continue
		case revoke.ObjectType == plan.ObjectType_Procedure || revoke.ObjectType == plan.ObjectType_Function:
			err = revoke.HandleRoutinePrivileges(user, database, object, revoke.ObjectType == plan.ObjectType_Procedure)
		case object == "*":
			missingCode, err = sqlerror.NoDatabaseGrant, revokeOnDatabase(revoke, user, database)
		default:
			err = revoke.HandleTablePrivileges(user, database, object)
		}
		if err == nil && !hasLostPrivileges(previous, user.PrivilegeSet, database, object) {
			err = sqlerror.DowngradeError(ctx, syntax.IfExists, missingCode, missingCode.New("There is no such grant defined for %s on %s.%s", name.String("'"), database, object))
		}
		if err != nil {
			return err
		}
	}
	return draft.Persist(ctx, editor)
}

func hasLostPrivileges(previous, current mysql_db.PrivilegeSet, database, object string) bool {
	countPrivileges := func(privileges sql.PrivilegeSetDatabase) int {
		return privileges.Count() + privileges.Table(object).Count() + privileges.Routine(object, true).Count()
	}
	return countPrivileges(current.Database(database)) < countPrivileges(previous.Database(database))
}

func revokeOnDatabase(revoke *plan.Revoke, user *mysql_db.User, database string) error {
	previous := user.PrivilegeSet.Copy().Database(database)
	defer restoreObjectGrants(user, database, previous)
	return revoke.HandleDatabasePrivileges(user, database)
}

// restoreObjectGrants restores the grants on tables and procedures, which the engine removes with those on their database.
func restoreObjectGrants(user *mysql_db.User, database string, previous sql.PrivilegeSetDatabase) {
	for _, table := range previous.GetTables() {
		user.PrivilegeSet.AddTable(database, table.Name(), table.ToSlice()...)
	}
	for _, routine := range previous.GetRoutines() {
		user.PrivilegeSet.AddRoutine(database, routine.RoutineName(), true, routine.ToSlice()...)
	}
}
