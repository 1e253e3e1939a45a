// Package workload generates the table shop.orders and open-loop SQL traffic on it.
//
// Invariants:
//   - A loaded row is a pure function of the Dataset and the row number, so that machines can load
//     disjoint shards and every read can be checked.
//   - Traffic never changes created_at or amount_cents, only raises status, and deletes only every
//     tenth loaded row or, with ProductionSchema, canceled orders.
//   - Latency is measured from the scheduled time of an operation, not from when it was sent.
package workload

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"rangefill/internal/encoding/keys"
)

// The names of the table and of the index that the benchmarks build on it.
const (
	DatabaseName         = "shop"
	TableName            = "orders"
	QualifiedTableName   = DatabaseName + "." + TableName
	IndexName            = "idx_customer"
	CreateIndexStatement = "CREATE INDEX " + IndexName + " ON " + QualifiedTableName + " (customer_id, created_at)"
)

// KeyKind selects the types of the columns id and customer_id.
type KeyKind string

// The key kinds.
const (
	// IntegerKeys makes both columns BIGINT.
	IntegerKeys KeyKind = "integer"
	// TextKeys makes customer_id an email address.
	TextKeys KeyKind = "text"
	// UUIDKeys makes both columns UUIDs in CHAR(36).
	UUIDKeys KeyKind = "uuid"
)

// SchemaKind selects the columns that follow the five standard ones.
type SchemaKind string

// The schema kinds.
const (
	// BasicSchema has only the padding columns that Dataset.RowBytes asks for. It is the default.
	BasicSchema SchemaKind = "basic"
	// FreightSchema has 62 columns of mixed types, widths and shares of NULLs.
	FreightSchema SchemaKind = "freight"
	// ProductionSchema adds five indexes and four other tables to FreightSchema, and has a traffic of its own.
	ProductionSchema SchemaKind = "production"
)

const (
	// baseRowBytes is the size of the five standard columns.
	baseRowBytes     = 36
	maxRowBytes      = 1 << 20
	maxPaddingCount  = 200
	maxRowCount      = 1 << 40
	maxShortColumn   = 255
	rowsPerCustomer  = 100
	rowInterval      = 10 * time.Millisecond
	createdAtJitter  = 5 * time.Second
	deletableModulus = 10
	commentPrefix    = "rangefill workload "
)

var firstCreatedAt = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// Dataset defines the loaded rows, which are numbered from 1 to RowCount.
type Dataset struct {
	RowCount uint64     `json:"rows"`
	Seed     uint64     `json:"seed"`
	Keys     KeyKind    `json:"keys"`
	Schema   SchemaKind `json:"schema,omitempty"`
	// RowBytes above 36 adds incompressible padding, divided among PaddingColumnCount columns.
	RowBytes           int `json:"row_bytes,omitempty"`
	PaddingColumnCount int `json:"padding_columns,omitempty"`
	// HotCustomerShare is the share of the rows that customer 1 owns on top of its Zipf share.
	HotCustomerShare float64 `json:"hot_customer_share,omitempty"`
	// KeyShardCount is the number of hash shards of the primary key, or 0.
	KeyShardCount uint32 `json:"key_shards,omitempty"`
}

// Validate checks the limits of the fields.
func (dataset Dataset) Validate() error {
	switch {
	case dataset.RowCount == 0 || dataset.RowCount > maxRowCount:
		return fmt.Errorf("--rows=%d must be from 1 to %d", dataset.RowCount, uint64(maxRowCount))
	case !slices.Contains([]KeyKind{IntegerKeys, TextKeys, UUIDKeys}, dataset.Keys):
		return fmt.Errorf("--keys=%q must be integer, text or uuid", dataset.Keys)
	case !slices.Contains([]SchemaKind{"", BasicSchema, FreightSchema, ProductionSchema}, dataset.Schema):
		return fmt.Errorf("--schema=%q must be basic, freight or production", dataset.Schema)
	case dataset.hasFreightColumns() && dataset.RowBytes != 0:
		return fmt.Errorf("--row-bytes=%d requires --schema=basic", dataset.RowBytes)
	case dataset.RowBytes < 0 || dataset.RowBytes > maxRowBytes:
		return fmt.Errorf("--row-bytes=%d must be from 0 to %d", dataset.RowBytes, maxRowBytes)
	case dataset.PaddingColumnCount < 0 || dataset.PaddingColumnCount > maxPaddingCount:
		return fmt.Errorf("--padding-columns=%d must be from 1 to %d", dataset.PaddingColumnCount, maxPaddingCount)
	case dataset.KeyShardCount > keys.MaxShardCount:
		return fmt.Errorf("--key-shards=%d must be from 0 to %d", dataset.KeyShardCount, keys.MaxShardCount)
	case !(dataset.HotCustomerShare >= 0 && dataset.HotCustomerShare <= 1):
		return fmt.Errorf("--hot-customer-share=%g must be from 0 to 1", dataset.HotCustomerShare)
	}
	return nil
}

func (dataset Dataset) hasFreightColumns() bool {
	return dataset.Schema == FreightSchema || dataset.Schema == ProductionSchema
}

// ParseDataset returns the dataset that a table's comment records, if Load created the table.
func ParseDataset(tableComment string) (dataset Dataset, ok bool) {
	encoded, ok := strings.CutPrefix(tableComment, commentPrefix)
	return dataset, ok && json.Unmarshal([]byte(encoded), &dataset) == nil && dataset.Validate() == nil
}

func (dataset Dataset) formatComment() string {
	encoded, _ := json.Marshal(dataset) // A valid Dataset always encodes.
	return commentPrefix + string(encoded)
}

// mixBits is the finalizer of SplitMix64, a bijection whose outputs pass as independent.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

const goldenGamma = 0x9e3779b97f4a7c15

func toUnitInterval(random uint64) float64 { return float64(random>>11) / (1 << 53) }

// zipfDistribution draws ranks from 1 to count with probability proportional to 1/rank.
type zipfDistribution struct {
	count    uint64
	logLimit float64
}

func makeZipfDistribution(count uint64) zipfDistribution {
	return zipfDistribution{count: count, logLimit: math.Log(float64(count) + 1)}
}

func (distribution zipfDistribution) drawRank(random uint64) uint64 {
	return min(uint64(math.Exp(toUnitInterval(random)*distribution.logLimit)), distribution.count)
}

// order holds the standard columns except id.
type order struct {
	customerNumber        uint64
	createdAtMicroseconds int64
	status, amountCents   int64
}

func (order order) getCreatedAt() time.Time { return time.UnixMicro(order.createdAtMicroseconds).UTC() }

// generator computes the rows of a dataset.
type generator struct {
	Dataset
	mixedSeed    uint64
	customers    zipfDistribution
	extraColumns []column
}

func newGenerator(dataset Dataset) *generator {
	return &generator{
		Dataset: dataset, mixedSeed: mixBits(dataset.Seed), customers: makeZipfDistribution(max(dataset.RowCount/rowsPerCustomer, 10)),
		extraColumns: dataset.getColumns()[standardColumnCount:],
	}
}

// getRandom returns random number streamIndex (below 8) of a row or a customer.
func (generator *generator) getRandom(number, streamIndex uint64) uint64 {
	return mixBits(generator.mixedSeed + (number*8+streamIndex)*goldenGamma)
}

func (generator *generator) drawCustomerNumber(random uint64) uint64 {
	if generator.HotCustomerShare > 0 && toUnitInterval(mixBits(random)) < generator.HotCustomerShare {
		return 1
	}
	return generator.customers.drawRank(random)
}

func (generator *generator) makeOrder(rowNumber uint64) order {
	timeRandom, valueRandom := generator.getRandom(rowNumber, 1), generator.getRandom(rowNumber, 2)
	timePosition := rowNumber
	if generator.Keys == UUIDKeys {
		// UUID order is unrelated to the order of creation.
		timePosition = mixBits(timeRandom) % generator.RowCount
	}
	offset := timePosition*uint64(rowInterval/time.Microsecond) + timeRandom%uint64(createdAtJitter/time.Microsecond)
	return order{
		customerNumber:        generator.drawCustomerNumber(generator.getRandom(rowNumber, 0)),
		createdAtMicroseconds: firstCreatedAt.UnixMicro() + int64(offset),
		status:                int64(valueRandom >> 32 % 5),
		amountCents:           100 + int64(uint32(valueRandom)%1_000_000),
	}
}

// GenerateRows yields the SQL values of the rows in id order, valid until the next row. It serves to
// load the same rows into another database.
func (dataset Dataset) GenerateRows(yield func(values []any) bool) {
	generator := newGenerator(dataset)
	var values []any
	for rowNumber := uint64(1); rowNumber <= dataset.RowCount; rowNumber++ {
		if values = generator.appendRowValues(values[:0], rowNumber, generator.makeOrder(rowNumber)); !yield(values) {
			return
		}
	}
}

func (generator *generator) appendRowValues(values []any, rowNumber uint64, order order) []any {
	createdAt := order.getCreatedAt()
	values = append(values, generator.makeIDArgument(rowNumber), generator.makeCustomerArgument(order.customerNumber), createdAt, order.status, order.amountCents)
	return generator.appendExtraValues(values, rowNumber, createdAt)
}

func (generator *generator) makeIDArgument(rowNumber uint64) any {
	if generator.Keys == UUIDKeys {
		return string(generator.appendRowUUID(nil, rowNumber))
	}
	return int64(rowNumber)
}

func (generator *generator) makeCustomerArgument(customerNumber uint64) any {
	if generator.Keys == IntegerKeys {
		return int64(customerNumber)
	}
	return string(generator.appendCustomerText(nil, customerNumber))
}

// appendRowUUID appends the id of a row. The ids of loaded rows are uniform and ascend with rowNumber.
func (generator *generator) appendRowUUID(destination []byte, rowNumber uint64) []byte {
	high := generator.getRandom(rowNumber, 3)
	if rowNumber <= generator.RowCount {
		stride := math.MaxUint64 / generator.RowCount
		high = (rowNumber-1)*stride + high%stride
	}
	return appendUUID(destination, high, generator.getRandom(rowNumber, 4))
}

var emailDomains = []string{"example.com", "mail.example.org", "example.net", "post.example.co.uk"}

// appendCustomerText appends customer_id for TextKeys and UUIDKeys.
func (generator *generator) appendCustomerText(destination []byte, customerNumber uint64) []byte {
	random := generator.getRandom(customerNumber, 5)
	if generator.Keys == UUIDKeys {
		return appendUUID(destination, random, mixBits(random))
	}
	letters := mixBits(random)
	for range 5 + random%9 {
		destination = append(destination, 'a'+byte(letters%26))
		letters /= 26
	}
	destination = append(strconv.AppendUint(append(destination, '.'), customerNumber, 10), '@')
	return append(destination, emailDomains[random>>32%uint64(len(emailDomains))]...)
}

func appendUUID(destination []byte, high, low uint64) []byte {
	var raw [16]byte
	binary.BigEndian.PutUint64(raw[:8], high)
	binary.BigEndian.PutUint64(raw[8:], low)
	destination = hex.AppendEncode(destination, raw[:4])
	for _, group := range [][]byte{raw[4:6], raw[6:8], raw[8:10], raw[10:]} {
		destination = hex.AppendEncode(append(destination, '-'), group)
	}
	return destination
}

// Shard is one of several processes that share a load or a traffic rate. The zero value is the only one.
type Shard struct{ Index, Count int }

// String implements pflag.Value.
func (shard *Shard) String() string { return fmt.Sprintf("%d/%d", shard.Index, shard.getCount()) }

// Type implements pflag.Value.
func (shard *Shard) Type() string { return "INDEX/COUNT" }

// Set implements pflag.Value.
func (shard *Shard) Set(text string) error {
	_, err := fmt.Sscanf(text+"\n", "%d/%d\n", &shard.Index, &shard.Count)
	if err != nil || shard.Index < 0 || shard.Index >= shard.Count || shard.Count > maxShardCount {
		return fmt.Errorf("expected INDEX/COUNT with 0 <= INDEX < COUNT <= %d", maxShardCount)
	}
	return nil
}

const maxShardCount = 1024

func (shard *Shard) getCount() int { return max(shard.Count, 1) }
