package query

import (
	"bytes"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"rangefill/internal/sqlengine/sqlmemory"
)

const (
	hashedPageRowCount = 1024
	// hashedRowBytes covers a hashedRow and its buckets.
	hashedRowBytes = 32
)

// rowHashTable maps keys to rows without an allocation for each. Rows are added, then linked, and then found.
type rowHashTable struct {
	live     slotList
	pages    []hashedPage
	rowCount int
	// buckets has the first row of each chain. Rows are numbered from 1, and 0 ends a chain.
	buckets []uint32
}

type hashedPage struct {
	rows []hashedRow
	// keys and values are the concatenated keys and live slots of rows.
	keys   []byte
	values sql.Row
}

type hashedRow struct {
	hash, next uint32
	keyEnd     int
}

func (table *rowHashTable) addRow(ctx *sql.Context, key []byte, row sql.Row, memory *sqlmemory.Reservation) error {
	if table.rowCount == math.MaxInt32 {
		return sqlmemory.ErrExhausted
	} else if table.rowCount%hashedPageRowCount == 0 {
		// The first page grows as needed.
		capacity := min(table.rowCount, hashedPageRowCount)
		const maxExpectedKeyBytes = 64
		table.pages = append(table.pages, hashedPage{
			make([]hashedRow, 0, capacity), make([]byte, 0, capacity*min(len(key)*5/4, maxExpectedKeyBytes)), make(sql.Row, 0, capacity*len(table.live)),
		})
	}
	page := &table.pages[len(table.pages)-1]
	for _, current := range table.live {
		page.values = append(page.values, row[current])
	}
	page.keys = append(page.keys, key...)
	page.rows, table.rowCount = append(page.rows, hashedRow{hash: uint32(xxh3.Hash(key)), keyEnd: len(page.keys)}), table.rowCount+1
	return memory.AddBytes(ctx, sqlmemory.EstimateRowBytes(page.values[len(page.values)-len(table.live):])-sqlmemory.EntryBytes+hashedRowBytes+int64(len(key)))
}

func (table *rowHashTable) locateRow(number uint32) (page *hashedPage, index int) {
	return &table.pages[(number-1)/hashedPageRowCount], int((number - 1) % hashedPageRowCount)
}

// linkRows keeps each chain in the order in which its rows were added.
func (table *rowHashTable) linkRows() {
	table.buckets = make([]uint32, 2*table.rowCount+1)
	for number := uint32(table.rowCount); number > 0; number-- {
		page, index := table.locateRow(number)
		bucket := table.findBucket(page.rows[index].hash)
		page.rows[index].next, *bucket = *bucket, number
	}
}

func (table *rowHashTable) findBucket(hash uint32) *uint32 {
	return &table.buckets[uint64(hash)*uint64(len(table.buckets))>>32]
}

// emitMatches is slotList.emitRows for the rows of key, which emit must not change.
func (table *rowHashTable) emitMatches(ctx *sql.Context, key []byte, row sql.Row, emit func() error) error {
	hash := uint32(xxh3.Hash(key))
	for number := *table.findBucket(hash); number != 0; {
		page, index := table.locateRow(number)
		found, keyStart := page.rows[index], 0
		if number = found.next; index > 0 {
			keyStart = page.rows[index-1].keyEnd
		}
		if found.hash != hash || !bytes.Equal(page.keys[keyStart:found.keyEnd], key) {
			continue
		}
		table.live.restoreRow(row, page.values[index*len(table.live):])
		if err := emit(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
