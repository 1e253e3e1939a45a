package mysqlevent

import (
	"time"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

const (
	// packedFractionBits is the number of low bits that hold the microseconds of a packed time.
	packedFractionBits    = 24
	microsecondsPerSecond = 1_000_000
)

var zeroDateMicroseconds = types.ZeroTime.UnixMicro()

// fractionDivisors converts microseconds to a fraction of each number of bytes.
var fractionDivisors = [...]int64{microsecondsPerSecond, 10_000, 100, 1}

func (described *column) describeTemporal() {
	// The engine's own TIME has no precision.
	digitCount := 6
	if precise, hasPrecision := described.Type.(interface{ Precision() int }); hasPrecision {
		digitCount = precise.Precision()
	}
	fractionBytes := (digitCount + 1) / 2
	if wireType := described.Type.Type(); wireType != sqltypes.Date && wireType != sqltypes.Year {
		described.metadata = []byte{byte(digitCount)}
	}
	// appendPacked adds a bias to the whole part, so that the bytes are ordered like the values.
	appendPacked := func(destination []byte, packed int64, wholeBytes int) []byte {
		destination = appendBigEndian(destination, uint64(packed>>packedFractionBits+1<<(8*wholeBytes-1)), wholeBytes)
		return appendBigEndian(destination, uint64(packed%(1<<packedFractionBits)/fractionDivisors[fractionBytes]), fractionBytes)
	}
	switch described.Type.Type() {
	case sqltypes.Year:
		const firstYear = 1900
		described.typeCode, described.isNumeric, described.isUnsigned = codeYear, true, true
		described.setIntegerEncoder(func(destination []byte, year int64) []byte { return append(destination, byte(max(year-firstYear, 0))) })
	case sqltypes.Date:
		described.typeCode = codeDate
		described.setIntegerEncoder(func(destination []byte, microseconds int64) []byte {
			year, month, day := splitDate(microseconds)
			return appendLittleEndian(destination, uint64(year<<9|month<<5|day), 3)
		})
	case sqltypes.Time:
		described.typeCode = codeTime
		described.setIntegerEncoder(func(destination []byte, microseconds int64) []byte {
			return appendPacked(destination, packTime(microseconds), 3)
		})
	case sqltypes.Datetime:
		described.typeCode = codeDatetime
		described.setIntegerEncoder(func(destination []byte, microseconds int64) []byte {
			return appendPacked(destination, packDatetime(microseconds), 5)
		})
	default:
		described.typeCode = codeTimestamp
		described.setIntegerEncoder(func(destination []byte, microseconds int64) []byte {
			// Only the zero date is negative.
			microseconds = max(microseconds, 0)
			destination = appendBigEndian(destination, uint64(microseconds/microsecondsPerSecond), 4)
			return appendBigEndian(destination, uint64(microseconds%microsecondsPerSecond/fractionDivisors[fractionBytes]), fractionBytes)
		})
	}
}

func splitDate(microseconds int64) (year, month, day int64) {
	if microseconds == zeroDateMicroseconds {
		return 0, 0, 0
	}
	calendarYear, calendarMonth, calendarDay := time.UnixMicro(microseconds).UTC().Date()
	return int64(calendarYear), int64(calendarMonth), int64(calendarDay)
}

// packTime returns MySQL's packed form of a duration.
func packTime(microseconds int64) int64 {
	if microseconds < 0 {
		return -packTime(-microseconds)
	}
	seconds := microseconds / microsecondsPerSecond
	return (seconds/3600<<12|seconds/60%60<<6|seconds%60)<<packedFractionBits | microseconds%microsecondsPerSecond
}

// packDatetime returns MySQL's packed form of a date with a time.
func packDatetime(microseconds int64) int64 {
	const microsecondsPerDay, clockBits = 86400 * microsecondsPerSecond, 17
	year, month, day := splitDate(microseconds)
	return ((year*13+month)<<5|day)<<(clockBits+packedFractionBits) | packTime((microseconds%microsecondsPerDay+microsecondsPerDay)%microsecondsPerDay)
}
