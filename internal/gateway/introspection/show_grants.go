package introspection

import (
	"cmp"
	"fmt"
	"slices"

	"rangefill/internal/gateway/accounts"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
)

// grantListing adds what the engine's SHOW GRANTS omits: a GRANT OPTION that is the only privilege of its level.
type grantListing struct {
	*plan.ShowGrants
	planner *Planner
}

// RowIter implements sql.ExecSourceRel.
func (listing grantListing) RowIter(ctx *sql.Context, row sql.Row) (sql.RowIter, error) {
	iterator, err := listing.planner.Analyzer.ExecBuilder.Build(ctx, listing.ShowGrants, row)
	if err != nil {
		return nil, err
	}
	// Build has set For.
	listed := listing.planner.Accounts.FindAccount(sql.Client{User: listing.For.Name, Address: cmp.Or(listing.For.Host, accounts.AnyHost)})
	if listed == nil {
		return iterator, nil
	}
	rows, err := sql.RowIterToRows(ctx, iterator)
	if err != nil {
		return nil, err
	}
	listGrantOption := func(level string, privileges []sql.PrivilegeType) []sql.Row {
		if !slices.Equal(privileges, []sql.PrivilegeType{sql.PrivilegeType_GrantOption}) {
			return nil
		}
		return []sql.Row{{fmt.Sprintf("GRANT USAGE ON %s TO %s WITH GRANT OPTION", level, listed.UserHostToString("`"))}}
	}
	// The first row is that of the global level.
	copy(rows, listGrantOption("*.*", listed.PrivilegeSet.ToSlice()))
	for _, database := range listed.PrivilegeSet.GetDatabases() {
		rows = append(rows, listGrantOption(fmt.Sprintf("`%s`.*", database.Name()), database.ToSlice())...)
		for _, table := range database.GetTables() {
			rows = append(rows, listGrantOption(fmt.Sprintf("`%s`.`%s`", database.Name(), table.Name()), table.ToSlice())...)
		}
	}
	return sql.RowsToRowIter(slices.DeleteFunc(rows, func(row sql.Row) bool { return row[0] == "" })...), nil
}
