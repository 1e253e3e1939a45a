package ddl

import (
	"github.com/dolthub/go-mysql-server/sql"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/encoding/rowcodec"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/sqlengine/sqlerror"
)

// chooseRules sets HasCurrentRules once every node follows it. Until then it refuses a change whose values depend on that field.
func (change *Change) chooseRules(ctx *sql.Context, table *pb.Table, tableChange *pb.TableChange) (err error) {
	if tableChange.HasCurrentRules, err = change.Catalog.IsFeatureEnabled(ctx, clusterversion.CurrentConversions); err != nil || tableChange.HasCurrentRules {
		return err
	}
	table = table.CloneVT()
	table.Change = tableChange
	if dependsOnRules, err := rowcodec.DependsOnRules(table); err != nil {
		return sqlerror.NotSupported.New("%s", sql.CastSQLError(err).Message)
	} else if dependsOnRules {
		tableChange.HasCurrentRules = true
		return change.RequireFeature(ctx, clusterversion.CurrentConversions)
	}
	return nil
}
