package scalar

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

var temporalWireTypes = [...]query.Type{temporalDate: sqltypes.Date, temporalTime: sqltypes.Time, temporalDatetime: sqltypes.Datetime, temporalTimestamp: sqltypes.Timestamp}

// ReadJSONTemporal returns the type and the stored integer of a date or a time in a result of DecodeJSON.
func ReadJSONTemporal(element any) (valueType query.Type, microseconds int64, isTemporal bool) {
	temporal, isTemporal := element.(jsonTemporal)
	return temporalWireTypes[temporal.valueType], temporal.microseconds, isTemporal
}

// ListJSONKeys returns the keys of an object in MySQL's order.
func ListJSONKeys(object map[string]any) []string { return listJSONKeys(object) }

// EncodeText returns the bytes that MySQL stores for the UTF-8 text of a column.
func EncodeText(collation sql.CollationID, text string) string { return encodeText(collation, text) }
