package sqlmemory

import (
	"math"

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
	// account is nil for that of the session.
	account *Account
}

func findAccount(ctx *sql.Context) *Account {
	if session, ok := ctx.Session.(Session); ok {
		return session.GetMemoryAccount()
	}
	return nil
}

// ReserveValue is Account.ReserveValue for the session of ctx, if that has an account.
func ReserveValue(ctx *sql.Context, byteCount int64) error {
	if account := findAccount(ctx); account != nil {
		return account.ReserveValue(byteCount)
	}
	return nil
}

// NewDetachedReservation returns a reservation for another goroutine than the statement's. The session does not release it.
func NewDetachedReservation(ctx *sql.Context) Reservation {
	if account := findAccount(ctx); account != nil {
		return Reservation{account: &Account{Budget: account.Budget}}
	}
	return Reservation{}
}

// GetFreeBytes returns the part of the session's budget that no statement has reserved.
func GetFreeBytes(ctx *sql.Context) int64 {
	if account := findAccount(ctx); account != nil && account.Budget.LimitBytes > 0 {
		return account.Budget.LimitBytes - account.Budget.reservedBytes.Load()
	}
	return math.MaxInt64
}

// GetBytes returns the recorded bytes.
func (reservation *Reservation) GetBytes() int64 { return reservation.byteCount }

func (reservation *Reservation) getAccount(ctx *sql.Context) *Account {
	if reservation.account != nil {
		return reservation.account
	}
	return findAccount(ctx)
}

// AddBytes records that the operator keeps byteCount more bytes, or returns ErrExhausted.
func (reservation *Reservation) AddBytes(ctx *sql.Context, byteCount int64) error {
	if account := reservation.getAccount(ctx); account != nil {
		if err := account.AddBytes(byteCount); err != nil {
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
		reservation.getAccount(ctx).ReleaseBytes(reservation.byteCount)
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
