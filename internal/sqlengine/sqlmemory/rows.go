package sqlmemory

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

const (
	// EntryBytes estimates an element of a slice or a hash table, with the container's spare capacity.
	EntryBytes = 64
	// valueBytes estimates an interface value and its boxed number or header.
	valueBytes = 32
)

// Session is an engine session whose statements have a memory account.
type Session interface {
	// GetMemoryAccount returns an account that the session empties after each statement.
	GetMemoryAccount() *Account
}

// Reservation is the memory of one operator of the running statement. The zero value is empty.
type Reservation struct {
	byteCount int64
}

// AddBytes records that the operator keeps byteCount more bytes, or returns ErrExhausted.
func (reservation *Reservation) AddBytes(ctx *sql.Context, byteCount int64) error {
	if session, ok := ctx.Session.(Session); ok {
		if err := session.GetMemoryAccount().AddBytes(byteCount); err != nil {
			return err
		}
		reservation.byteCount += byteCount
	}
	return nil
}

// SetBytes records that the operator keeps byteCount bytes, or returns ErrExhausted.
func (reservation *Reservation) SetBytes(ctx *sql.Context, byteCount int64) error {
	if byteCount == reservation.byteCount {
		return nil
	}
	reservation.ReleaseAll(ctx)
	return reservation.AddBytes(ctx, byteCount)
}

// ReleaseAll records that the operator keeps nothing.
func (reservation *Reservation) ReleaseAll(ctx *sql.Context) {
	if reservation.byteCount > 0 {
		ctx.Session.(Session).GetMemoryAccount().ReleaseBytes(reservation.byteCount)
		reservation.byteCount = 0
	}
}

// EstimateRowBytes returns the approximate memory of a row that an operator keeps.
func EstimateRowBytes(row []any) int64 {
	byteCount := int64(EntryBytes)
	for _, value := range row {
		byteCount += estimateValueBytes(value)
	}
	return byteCount
}

func estimateValueBytes(value any) int64 {
	byteCount := int64(valueBytes)
	switch value := value.(type) {
	case string:
		byteCount += int64(len(value))
	case []byte:
		byteCount += int64(len(value))
	case types.JSONDocument:
		byteCount += estimateValueBytes(value.Val)
	case []any:
		byteCount += EstimateRowBytes(value)
	case map[string]any:
		for key, member := range value {
			byteCount += EntryBytes + int64(len(key)) + estimateValueBytes(member)
		}
	case interface{ GetByteCount() int }:
		byteCount += int64(value.GetByteCount())
	}
	return byteCount
}
