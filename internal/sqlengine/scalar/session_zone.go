package scalar

// A value of the type TIMESTAMP is in UTC, as it is stored. Every other date and time is in the session's zone.
// The caller passes a TIMESTAMP through NewLocalTime before it becomes an operand, and an assignment converts back.
// An expression keeps the zone under which it was bound. That is nil for UTC, and for what a CHECK, a key or a generated column stores.

import (
	"fmt"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"rangefill/internal/sqlengine/sqlerror"
)

// ZonedSession is a session with a time zone.
type ZonedSession interface {
	// GetTimeZone returns a result of ParseTimeZone.
	GetTimeZone() *time.Location
}

// ParseTimeZone returns the zone of a value of time_zone, which is nil for UTC, and the value's canonical spelling.
func ParseTimeZone(name string) (_ *time.Location, spelling string, _ error) {
	zone := loadTimeZone(name)
	if zone == nil {
		return nil, "", sqlerror.UnknownTimeZone.New("Unknown or incorrect time zone: '%.64s'", name)
	}
	if offset, isOffset := parseOffset(name); isOffset {
		name = fmt.Sprintf("%s%02d:%02d", selectValue(offset < 0, "-", "+"), offset.Abs()/time.Hour, offset.Abs()/time.Minute%60)
		zone = selectValue(offset == 0, time.UTC, zone)
	}
	if zone == time.UTC {
		return nil, strings.ToUpper(name), nil
	}
	return zone, name, nil
}

// GetTimeZone returns the zone of the expressions that are bound under ctx, or nil for UTC.
func GetTimeZone(ctx *sql.Context) *time.Location { return findSessionZone(ctx.Session, false) }

func findSessionZone(session sql.Session, ignoresDefinitions bool) *time.Location {
	switch session := session.(type) {
	case ZonedSession:
		return session.GetTimeZone()
	case definitionSession:
		if ignoresDefinitions || session.isLocal || session.isColumnDefault && !session.isUniversal {
			return findSessionZone(session.Session, ignoresDefinitions)
		}
	}
	return nil
}

// WithStoredDefaultSettings is WithColumnDefaultSettings for the default in a descriptor. That of a TIMESTAMP is in UTC unless it is an expression.
func WithStoredDefaultSettings(ctx *sql.Context, text string, columnType sql.Type) *sql.Context {
	return replaceSettings(ctx, definitionSession{mode: definitionMode, isColumnDefault: true, isUniversal: types.IsTimestampType(columnType) && !strings.HasPrefix(text, "(")})
}

// ConvertToLocal returns the date and time in zone, which may be nil, of a time in UTC.
func ConvertToLocal(universal time.Time, zone *time.Location) time.Time {
	if zone == nil || universal.Equal(types.ZeroTime) {
		return universal
	}
	return universal.Add(getZoneOffset(universal, zone))
}

// GetCurrentTime returns the value that ON UPDATE CURRENT_TIMESTAMP stores in a column.
func GetCurrentTime(ctx *sql.Context, columnType sql.Type) time.Time {
	instant := ctx.QueryTime().UTC().Truncate(getResolution(describeType(columnType).scale))
	return ConvertToLocal(instant, selectValue(types.IsTimestampType(columnType), nil, GetTimeZone(ctx)))
}

const localTimeName = "local time"

var localTime = (&definition{parameters: "x", acceptsZeroDate: true, compute: func(in *invocation) any {
	return ConvertToLocal(in.getInstant(0), in.operands[0].zone)
}}).setSyntax("%s AT LOCAL")

// NewLocalTime returns a TIMESTAMP as a DATETIME in the session's zone. It returns any other source, also nil, unchanged.
func NewLocalTime(ctx *sql.Context, source sql.Expression) sql.Expression {
	if source == nil || GetTimeZone(ctx) == nil || !types.IsTimestampType(source.Type(ctx)) {
		return source
	}
	return newInternalCall(ctx, localTimeName, localTime, makeDatetimeType(describeType(source.Type(ctx)).scale), source)
}

// IsLocalTime reports whether source is a conversion by NewLocalTime.
func IsLocalTime(source sql.Expression) bool { return operand{source: source}.isCallOf(localTimeName) }

// RemoveLocalTime is the inverse of NewLocalTime. Unlike a conversion, it is exact in the hour that a zone repeats.
func RemoveLocalTime(source sql.Expression) sql.Expression {
	if converted, isCall := source.(*call); isCall && converted.name == localTimeName {
		return converted.operands[0].source
	}
	return source
}

// SelectInstants returns two TIMESTAMP columns without their conversions by NewLocalTime, and any other pair unchanged.
func SelectInstants(left, right sql.Expression) (sql.Expression, sql.Expression) {
	leftColumn, isLeftColumn := RemoveLocalTime(left).(*expression.GetField)
	rightColumn, isRightColumn := RemoveLocalTime(right).(*expression.GetField)
	if isLeftColumn && isRightColumn && types.IsTimestampType(leftColumn.Type(nil)) && types.IsTimestampType(rightColumn.Type(nil)) {
		return leftColumn, rightColumn
	}
	return left, right
}

// IsInRepeatedHour reports whether another instant has the same local time in zone, which may be nil.
func IsInRepeatedHour(universal time.Time, zone *time.Location) bool {
	if zone == nil {
		return false
	}
	local := ConvertToLocal(universal, zone)
	earlier, later := getAdjacentOffsets(local, zone)
	return earlier != later && getZoneOffset(local.Add(-earlier), zone) == earlier && getZoneOffset(local.Add(-later), zone) == later
}

// hasOffset reports whether a date and time ends in an offset such as +02:00.
func hasOffset(text string) bool {
	if text = strings.TrimRight(text, whitespace); len(text) < len("1-1-1 0:0:0+00:00") {
		return false
	}
	_, isValid := parseOffset(text[len(text)-len("+00:00"):])
	return isValid
}

// applyZone is given the result of parseDatetime for text, a value of the operand. That is in UTC if text has an offset.
func (described *operand) applyZone(instant time.Time, text string) time.Time {
	if described.zone == nil || !hasOffset(text) {
		return instant
	}
	return ConvertToLocal(instant, described.zone)
}

// dependsOnZone reports whether the operand is a string whose value as a date may differ from that in an index.
func (described operand) dependsOnZone() bool {
	return described.zone != nil && !described.kind.isTemporal() && !described.kind.isNumber() &&
		(!described.isTextLiteral() || hasOffset(fmt.Sprint(described.source.(constant).Value())))
}
