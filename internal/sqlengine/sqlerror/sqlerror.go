// Package sqlerror defines the MySQL errors that the gateway returns in addition to those of the
// SQL engine.
package sqlerror

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/vitess/go/mysql"
)

// Code is a MySQL error number.
type Code int

// The error numbers, with the meanings that MySQL gives them.
const (
	DatabaseExists             Code = 1007
	DatabaseNotDropped         Code = 1008
	IllegalOption              Code = 1031
	OutOfMemory                Code = 1038
	TooManyConnections         Code = 1040
	BadHandshake               Code = 1043
	AccessDenied               Code = 1045
	UnknownCommand             Code = 1047
	TableExists                Code = 1050
	UnknownTable               Code = 1051
	AmbiguousColumn            Code = 1052
	ServerShutdown             Code = 1053
	UnknownColumn              Code = 1054
	UngroupedColumn            Code = 1055
	WrongGroupField            Code = 1056
	IdentifierTooLong          Code = 1059
	DuplicateColumn            Code = 1060
	DuplicateKeyName           Code = 1061
	DuplicateEntry             Code = 1062
	WrongColumnSpecifier       Code = 1063
	Syntax                     Code = 1064
	DuplicateAlias             Code = 1066
	TooManyKeys                Code = 1069
	TooManyKeyParts            Code = 1070
	KeyTooLong                 Code = 1071
	UnknownKeyColumn           Code = 1072
	WrongPrefix                Code = 1089
	AllColumnsDropped          Code = 1090
	KeyNotDropped              Code = 1091
	UnknownConnection          Code = 1094
	KillDenied                 Code = 1095
	NoTablesUsed               Code = 1096
	TableNotWritable           Code = 1099
	TableNotLocked             Code = 1100
	RepeatedColumn             Code = 1110
	AggregateMisused           Code = 1111
	TableFull                  Code = 1114
	TooManyTables              Code = 1116
	TooManyColumns             Code = 1117
	RowTooLarge                Code = 1118
	WrongValueCount            Code = 1136
	InvalidNull                Code = 1138
	MixedAggregation           Code = 1140
	NoDatabaseGrant            Code = 1141
	TableAccessDenied          Code = 1142
	NoSuchTable                Code = 1146
	NoTableGrant               Code = 1147
	PacketTooLarge             Code = 1153
	KeyWithoutLength           Code = 1170
	NullablePrimaryKey         Code = 1171
	TooManyRows                Code = 1172
	UnknownKey                 Code = 1176
	TablesLocked               Code = 1192
	TransactionTooLarge        Code = 1197
	LockWaitTimeout            Code = 1205
	WrongArguments             Code = 1210
	Conflict                   Code = 1213
	ForeignKeyNotAdded         Code = 1215
	WrongUsage                 Code = 1221
	WrongColumnCount           Code = 1222
	ReadLockConflict           Code = 1223
	PrivilegeRequired          Code = 1227
	WrongVariableValue         Code = 1231
	NotSupported               Code = 1235
	FatalBinlogError           Code = 1236
	WrongForeignKey            Code = 1239
	OperandColumns             Code = 1241
	SubqueryRows               Code = 1242
	UnknownStatement           Code = 1243
	IllegalReference           Code = 1247
	GroupConcatCut             Code = 1260
	DataTruncated              Code = 1265
	WrongIndexName             Code = 1280
	UnknownEngine              Code = 1286
	NotUpdatable               Code = 1288
	TruncatedValue             Code = 1292
	UnknownTimeZone            Code = 1298
	UnknownSavepoint           Code = 1305
	Interrupted                Code = 1317
	ViewNotExplainable         Code = 1345
	WrongObjectType            Code = 1347
	ViewVariable               Code = 1351
	WrongColumnList            Code = 1353
	InvalidView                Code = 1356
	NoDefault                  Code = 1364
	NoBinaryLogging            Code = 1381
	TooManyParameters          Code = 1390
	EmptyKeyPart               Code = 1391
	AccountOperationFailed     Code = 1396
	DefinitionChanged          Code = 1412
	NoOpenCursor               Code = 1421
	TooBigScale                Code = 1425
	ScaleAbovePrecision        Code = 1427
	StatementTooDeep           Code = 1436
	TooBigDisplayWidth         Code = 1439
	NoSuchDefiner              Code = 1449
	RowIsReferenced            Code = 1451
	NoReferencedRow            Code = 1452
	TooManyStatements          Code = 1461
	ViewRecursion              Code = 1462
	AutoIncrementFailed        Code = 1467
	TooManyPartitions          Code = 1499
	NoPartitions               Code = 1504
	NotPartitioned             Code = 1505
	IndexNeededByForeignKey    Code = 1553
	TransactionInProgress      Code = 1568
	ParentNotTruncated         Code = 1701
	IndexCorrupt               Code = 1712
	CascadedDuplicate          Code = 1761
	MalformedGTIDSet           Code = 1772
	ReadOnlyTransaction        Code = 1792
	MissingParentTable         Code = 1824
	DuplicateForeignKeyName    Code = 1826
	ForeignKeyColumnNotDropped Code = 1828
	ReferencedColumnNotDropped Code = 1829
	ForeignKeyColumnNotNull    Code = 1830
	ForeignKeyColumnNotChanged Code = 1832
	ReferencedColumnNotChanged Code = 1833
	MalformedPacket            Code = 1835
	AlgorithmNotSupported      Code = 1846
	AutoIncrementConflict      Code = 1869
	CascadeTooDeep             Code = 3008
	QueryTimeout               Code = 3024
	AggregateInOrder           Code = 3029
	WrongLockName              Code = 3057
	NamedLockDeadlock          Code = 3058
	OrderNotSelected           Code = 3065
	GeneratedForeignKey        Code = 3104
	GeneratedValueAssigned     Code = 3105
	GeneratedColumnMisused     Code = 3106
	GeneratedColumnOrder       Code = 3107
	GeneratedColumnDependency  Code = 3108
	GeneratedFromAutoIncrement Code = 3109
	AccountLocked              Code = 3118
	InsecureTransport          Code = 3159
	UnresolvedTableLock        Code = 3568
	LockNowait                 Code = 3572
	WrongRecursion             Code = 3573
	WrongWindow                Code = 3579
	WindowMisused              Code = 3593
	WindowAliasMisused         Code = 3594
	GroupingArgument           Code = 3602
	RecursionTooDeep           Code = 3636
	ParentNotDropped           Code = 3730
	VirtualForeignKey          Code = 3733
	MissingParentColumn        Code = 3734
	IndexExpressionTruncated   Code = 3751
	IndexExpressionOutOfRange  Code = 3752
	InvalidKey                 Code = 3758
	GeneratedFunction          Code = 3763
	DefaultDependency          Code = 3770
	IncompatibleForeignKey     Code = 3780
	CheckViolated              Code = 3819
	UnknownCheck               Code = 3821
	DuplicateCheckName         Code = 3822
	CheckOnForeignKey          Code = 3823
	IndexExpressionDependency  Code = 3837
	AmbiguousConstraint        Code = 3939
	UnknownConstraint          Code = 3940
	CheckDependency            Code = 3959
	LockNameTooLong            Code = 4163
	MissingParentKey           Code = 6125
)

// sqlStates lists the codes of each SQLSTATE other than HY000, those of the engine included.
var sqlStates = map[string][]Code{
	"01000": {1265, 3751},
	"08004": {1040},
	"08S01": {1043, 1047, 1053, 1153},
	"21000": {1222, 1241, 1242},
	"21S01": {1136},
	"22001": {1406},
	"22003": {1264, 1690, 3752},
	"22007": {1292},
	"22008": {1441},
	"22012": {1365},
	"22018": {3156},
	"2201E": {3020},
	"22032": {3140, 3141, 3144, 3146, 3157, 3158},
	"23000": {1048, 1052, 1062, 1216, 1451, 1452, 1761},
	"25001": {1568},
	"25006": {1792},
	"28000": {1045},
	"3D000": {1046},
	"40001": {1213},
	"42000": {
		1044, 1049, 1055, 1056, 1059, 1061, 1063, 1064, 1066, 1068, 1069, 1070, 1071, 1072, 1075, 1091, 1102, 1110, 1118, 1140,
		1141, 1142, 1147, 1170, 1171, 1172, 1176, 1227, 1231, 1235, 1239, 1253, 1280, 1305, 1426, 1461, 1582, 1701, 3057, 3143, 4163,
	},
	"42S01": {1050},
	"42S02": {1051, 1146},
	"42S21": {1060},
	"42S22": {1054, 1247},
	"70100": {1317},
	"HY001": {1038},
}

// GetState returns MySQL's SQLSTATE for this code.
func (code Code) GetState() string {
	for state, codes := range sqlStates {
		if slices.Contains(codes, code) {
			return state
		}
	}
	return mysql.SSUnknownSQLState
}

// New returns the error with this code. Do not wrap it: the protocol layer needs its type.
func (code Code) New(format string, arguments ...any) error {
	return mysql.NewSQLError(int(code), code.GetState(), "%s", fmt.Sprintf(format, arguments...))
}

// NewNotSupported returns the error for a statement or clause that the gateway does not implement.
func NewNotSupported(format string, arguments ...any) error {
	return NotSupported.New("rangefill does not support %s", fmt.Sprintf(format, arguments...))
}

// NewInvalidView returns the error for a view whose query cannot be bound.
func NewInvalidView(name string) error {
	return InvalidView.New("View '%s' references invalid table(s) or column(s) or function(s) or definer/invoker of view lack rights to use them", name)
}

// Matches reports whether err is a result of New with this code.
func (code Code) Matches(err error) bool {
	cause, isSQLError := errors.AsType[*mysql.SQLError](err)
	return isSQLError && cause.Num == int(code)
}
