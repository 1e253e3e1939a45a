package workload

import (
	"context"
	"database/sql"
	"fmt"
	"slices"
)

const (
	// TextIndexDefinition is the unique index on a long text column that a production run builds after IndexName.
	TextIndexDefinition = "UNIQUE (goods_description)"

	linesTableName    = DatabaseName + ".order_lines"
	eventsTableName   = DatabaseName + ".order_events"
	balancesTableName = DatabaseName + ".balances"
	countersTableName = DatabaseName + ".counters"
)

// The positions of some of freightColumns.
var (
	carrierPosition  = findFreightColumn("carrier_id")
	pickupPosition   = findFreightColumn("pickup_on")
	canceledPosition = findFreightColumn("canceled_at")
	requestPosition  = findFreightColumn("request_id")
	notesPosition    = findFreightColumn(mutableColumnName)
)

func findFreightColumn(name string) int {
	return slices.IndexFunc(freightColumns, func(candidate column) bool { return candidate.name == name })
}

// createProductionSchema adds the five indexes of the orders, and replaces the tables that their transactions write too.
func createProductionSchema(ctx context.Context, database *sql.DB, dataset Dataset) error {
	columns := dataset.getColumns()
	idType, customerType := columns[0].sqlType, columns[1].sqlType
	for _, statement := range []string{
		fmt.Sprintf("DROP TABLE IF EXISTS %s, %s, %s, %s", linesTableName, eventsTableName, balancesTableName, countersTableName),
		fmt.Sprintf("CREATE TABLE %s (order_id %s, line_number INT, product_id BIGINT NOT NULL, amount_cents BIGINT NOT NULL, PRIMARY KEY (order_id, line_number), KEY idx_product (product_id))", linesTableName, idType),
		fmt.Sprintf("CREATE TABLE %s (id BIGINT AUTO_INCREMENT PRIMARY KEY, order_id %s NOT NULL, kind VARCHAR(20) NOT NULL, created_at DATETIME(6) NOT NULL, KEY idx_order (order_id, created_at))", eventsTableName, idType),
		fmt.Sprintf("CREATE TABLE %s (customer_id %s, carrier_id INT, amount_cents BIGINT NOT NULL, PRIMARY KEY (customer_id, carrier_id))", balancesTableName, customerType),
		fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, total BIGINT NOT NULL)", countersTableName),
		fmt.Sprintf("INSERT INTO %s VALUES (1, 0)", countersTableName),
		"ALTER TABLE " + QualifiedTableName + " ADD UNIQUE INDEX idx_request (request_id), ADD INDEX idx_tracking (tracking_number), " +
			"ADD INDEX idx_carrier (carrier_id, pickup_on), ADD INDEX idx_status (status, promised_on), ADD INDEX idx_canceled (canceled_at)",
	} {
		if _, err := database.ExecContext(ctx, statement); err != nil {
			return fmt.Errorf("%.60s: %w", statement, err)
		}
	}
	return nil
}

// makeExtraValue returns one of the values of appendExtraValues, for a loaded row.
func (generator *generator) makeExtraValue(rowNumber uint64, position int) any {
	random := mixBits(generator.getRandom(rowNumber, 6) + uint64(position))
	return generator.extraColumns[position].makeValue(random, generator.makeOrder(rowNumber).getCreatedAt())
}

// findPermanentRow returns the nearest loaded row at or below rowNumber that neither aging nor the purge deletes.
// The search wraps around, and returns a deletable row only if the table has no other.
func (generator *generator) findPermanentRow(rowNumber uint64) uint64 {
	for range generator.RowCount {
		if rowNumber%deletableModulus != 0 && generator.makeExtraValue(rowNumber, canceledPosition) == nil {
			break
		}
		rowNumber = (rowNumber+generator.RowCount-2)%generator.RowCount + 1
	}
	return rowNumber
}
