package workload

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"
)

// valueKind selects the generator of an extra column's values.
type valueKind int

const (
	// The interval [low, high] bounds the value; for decimalValue, in hundredths.
	integerValue valueKind = iota
	decimalValue
	// The interval bounds the seconds after created_at.
	datetimeValue
	dateValue
	// The interval bounds the index into enumMembers.
	enumValue
	// The interval bounds the length in bytes.
	textValue
	binaryValue
	jsonValue
)

// column is a column of the table. Only the extra columns, which follow the standard ones, have a kind.
type column struct {
	name, sqlType string
	kind          valueKind
	low, high     uint64
	nullPercent   uint64
}

const (
	standardColumnCount = 5
	// freightRowBytes is the mean size of a row of FreightSchema.
	freightRowBytes = 3300
	// mutableColumnName is the only extra column that updates change.
	mutableColumnName = "handling_notes"
	enumType          = "enum('road','rail','sea','air','courier')"
	// textAlphabet has 64 characters, so a random byte of text carries 6 bits.
	textAlphabet = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-."
)

var enumMembers = []string{"road", "rail", "sea", "air", "courier"}

// freightColumns are the extra columns of FreightSchema. Wide and narrow ones alternate, as they do
// in a table that gained columns over years.
var freightColumns = []column{
	{"order_number", "varchar(20)", textValue, 12, 12, 0},
	{"carrier_id", "int", integerValue, 1, 400, 0},
	{"transport_mode", enumType, enumValue, 0, 4, 0},
	{"shipper_name", "varchar(80)", textValue, 8, 40, 0},
	{"shipper_address", "varchar(255)", textValue, 30, 160, 0},
	{"shipper_city", "varchar(60)", textValue, 4, 18, 0},
	{"shipper_postal_code", "varchar(12)", textValue, 4, 8, 2},
	{"shipper_country", "char(2)", textValue, 2, 2, 0},
	{"shipper_phone", "varchar(24)", textValue, 10, 15, 20},
	{"consignee_name", "varchar(80)", textValue, 8, 40, 0},
	{"consignee_address", "varchar(255)", textValue, 30, 160, 0},
	{"consignee_city", "varchar(60)", textValue, 4, 18, 0},
	{"consignee_postal_code", "varchar(12)", textValue, 4, 8, 2},
	{"consignee_country", "char(2)", textValue, 2, 2, 0},
	{"consignee_phone", "varchar(24)", textValue, 10, 15, 20},
	{"consignee_email", "varchar(120)", textValue, 14, 40, 25},
	{"goods_description", "varchar(500)", textValue, 20, 300, 0},
	{"package_count", "smallint", integerValue, 1, 40, 0},
	{"weight_kg", "decimal(10,2)", decimalValue, 50, 2_400_000, 0},
	{"volume_m3", "decimal(8,2)", decimalValue, 1, 9000, 15},
	{"line_items", "json", jsonValue, 200, 1900, 0},
	{"currency", "char(3)", textValue, 3, 3, 0},
	{"tax_cents", "bigint", integerValue, 0, 200_000, 0},
	{"surcharge_cents", "bigint", integerValue, 0, 50_000, 40},
	{"discount_cents", "bigint", integerValue, 0, 50_000, 70},
	{"declared_value", "decimal(14,2)", decimalValue, 1000, 50_000_000, 30},
	{"is_insured", "tinyint", integerValue, 0, 1, 0},
	{"is_hazardous", "tinyint", integerValue, 0, 1, 0},
	{"priority", "tinyint", integerValue, 0, 3, 0},
	{mutableColumnName, "text", textValue, 20, 900, 35},
	{"pickup_on", "date", dateValue, 0, 7 * 86400, 0},
	{"promised_on", "date", dateValue, 2 * 86400, 30 * 86400, 0},
	{"shipped_at", "datetime(6)", datetimeValue, 3600, 7 * 86400, 5},
	{"delivered_at", "datetime(6)", datetimeValue, 86400, 30 * 86400, 10},
	{"canceled_at", "datetime(6)", datetimeValue, 60, 86400, 97},
	{"tracking_number", "varchar(40)", textValue, 18, 22, 5},
	{"origin_depot_id", "int", integerValue, 1, 3000, 0},
	{"destination_depot_id", "int", integerValue, 1, 3000, 0},
	{"route_id", "bigint", integerValue, 1, 5_000_000, 8},
	{"vehicle_id", "int", integerValue, 1, 60_000, 12},
	{"driver_id", "int", integerValue, 1, 90_000, 12},
	{"customs_declaration", "text", textValue, 400, 2000, 60},
	{"tariff_code", "varchar(12)", textValue, 6, 10, 60},
	{"incoterm", "char(3)", textValue, 3, 3, 50},
	{"container_number", "char(11)", textValue, 11, 11, 75},
	{"last_leg_mode", enumType, enumValue, 0, 4, 30},
	{"delivery_signature", "blob", binaryValue, 300, 1300, 20},
	{"signed_by", "varchar(80)", textValue, 6, 28, 20},
	{"invoice_id", "bigint", integerValue, 1, 4_000_000_000, 10},
	{"invoiced_on", "date", dateValue, 86400, 60 * 86400, 10},
	{"paid_at", "datetime(6)", datetimeValue, 86400, 120 * 86400, 20},
	{"customer_reference", "varchar(64)", textValue, 5, 30, 45},
	{"contract_id", "int", integerValue, 1, 200_000, 55},
	{"sales_channel", "smallint", integerValue, 1, 12, 0},
	{"delivery_instructions", "varchar(1000)", textValue, 20, 400, 65},
	{"emissions_kg", "decimal(10,2)", decimalValue, 10, 500_000, 50},
	{"request_id", "binary(16)", binaryValue, 16, 16, 0},
}

func (dataset Dataset) getColumns() []column {
	columns := []column{
		{name: "id", sqlType: "bigint"}, {name: "customer_id", sqlType: "bigint"}, {name: "created_at", sqlType: "datetime(6)"},
		{name: "status", sqlType: "int"}, {name: "amount_cents", sqlType: "bigint"},
	}
	switch dataset.Keys {
	case TextKeys:
		columns[1].sqlType = "varchar(64)"
	case UUIDKeys:
		columns[0].sqlType, columns[1].sqlType = "char(36)", "char(36)"
	}
	if dataset.hasFreightColumns() {
		return append(columns, freightColumns...)
	}
	paddingBytes := dataset.RowBytes - baseRowBytes
	for remainingCount := min(max(dataset.PaddingColumnCount, 1), paddingBytes); remainingCount > 0; remainingCount-- {
		width := paddingBytes / remainingCount
		paddingBytes -= width
		padding := column{fmt.Sprintf("padding_%d", len(columns)-standardColumnCount+1), "mediumblob", binaryValue, uint64(width), uint64(width), 0}
		if width <= maxShortColumn {
			padding.sqlType = fmt.Sprintf("varbinary(%d)", width)
		}
		columns = append(columns, padding)
	}
	return columns
}

// getMeanRowBytes returns about the size of a row's values.
func (dataset Dataset) getMeanRowBytes() int {
	if dataset.hasFreightColumns() {
		return freightRowBytes
	}
	return max(dataset.RowBytes, baseRowBytes)
}

// appendExtraValues appends the values of a row's extra columns: nil, int64, time.Time, string or []byte.
func (generator *generator) appendExtraValues(values []any, rowNumber uint64, createdAt time.Time) []any {
	rowRandom := generator.getRandom(rowNumber, 6)
	for index := range generator.extraColumns {
		values = append(values, generator.extraColumns[index].makeValue(mixBits(rowRandom+uint64(index)), createdAt))
	}
	return values
}

func (column *column) makeValue(random uint64, createdAt time.Time) any {
	if mixBits(random)%100 < column.nullPercent {
		return nil
	}
	number := column.low + random%(column.high-column.low+1)
	switch column.kind {
	case integerValue:
		return int64(number)
	case decimalValue:
		return fmt.Sprintf("%d.%02d", number/100, number%100)
	case datetimeValue:
		return createdAt.Add(time.Duration(number) * time.Second)
	case dateValue:
		return createdAt.Add(time.Duration(number) * time.Second).Truncate(24 * time.Hour)
	case enumValue:
		return enumMembers[number]
	case textValue:
		return makeRandomText(random, number)
	case jsonValue:
		const elementBytes = 60
		var elements []string
		for index := range number / elementBytes {
			elements = append(elements, makeRandomText(mixBits(random+index), elementBytes-3))
		}
		return `["` + strings.Join(elements, `", "`) + `"]`
	default:
		return makeRandomBytes(random, number)
	}
}

func makeRandomBytes(state, length uint64) []byte {
	result := make([]byte, 0, length+7)
	for uint64(len(result)) < length {
		state += goldenGamma
		result = binary.LittleEndian.AppendUint64(result, mixBits(state))
	}
	return result[:length]
}

func makeRandomText(state, length uint64) string {
	text := makeRandomBytes(state, length)
	for index, value := range text {
		text[index] = textAlphabet[int(value)%len(textAlphabet)]
	}
	return string(text)
}
