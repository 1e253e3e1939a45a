// Package sqlmemory accounts for the memory that the statements of a gateway hold together.
//
// Invariant: the bytes that all accounts have reserved never exceed their budget's limit.
package sqlmemory

import (
	"context"
	"sync/atomic"

	"rangefill/internal/sqlengine/sqlerror"
)

// chunkBytes is the unit of reservation. An account's first chunk is not reserved, so a small
// statement neither touches the shared counter nor fails when large ones have exhausted the budget.
const chunkBytes = 256 << 10

// heapCheckBytes is the size of the values that an account produces between two checks of the heap.
const heapCheckBytes = 4 << 20

// ErrExhausted is the error of a statement for which the gateway has no memory.
var ErrExhausted = sqlerror.OutOfMemory.New(
	"Out of memory for statements, sorts, groups and joins; send or read fewer rows, add an index, or raise the gateway's --max-heap-bytes")

// Budget is the memory that accounts share. It is safe for concurrent use.
type Budget struct {
	// LimitBytes is set before the first reservation. 0 = unlimited.
	LimitBytes int64
	// IsHeapExceeded, unless nil, reports whether the live memory of the process exceeds its limit. It may block for a collection.
	IsHeapExceeded func() bool
	reservedBytes  atomic.Int64
}

func (budget *Budget) tryReserve(byteCount int64) bool {
	for {
		reservedBytes := budget.reservedBytes.Load()
		if byteCount > 0 && budget.LimitBytes > 0 && reservedBytes+byteCount > budget.LimitBytes {
			return false
		}
		if budget.reservedBytes.CompareAndSwap(reservedBytes, reservedBytes+byteCount) {
			return true
		}
	}
}

// Account is one holder's part of a budget. Only GetUsedBytes, ReserveValue and RecordValue may be called concurrently.
type Account struct {
	Budget    *Budget
	usedBytes atomic.Int64
	// valueBytes is the greatest argument of ReserveValue.
	valueBytes atomic.Int64
	// producedBytes sums the arguments of RecordValue.
	producedBytes atomic.Int64
}

// AddBytes records an allocation, or returns ErrExhausted and records nothing.
func (account *Account) AddBytes(byteCount int64) error {
	usedBytes := account.usedBytes.Load()
	if chunkCount := (usedBytes+byteCount)/chunkBytes - usedBytes/chunkBytes; chunkCount != 0 && !account.Budget.tryReserve(chunkCount*chunkBytes) {
		return ErrExhausted
	}
	account.usedBytes.Store(usedBytes + byteCount)
	return nil
}

// ReleaseBytes undoes AddBytes.
func (account *Account) ReleaseBytes(byteCount int64) {
	_ = account.AddBytes(-min(byteCount, account.GetUsedBytes())) // A decrease cannot fail.
}

// ReleaseAll empties the account.
func (account *Account) ReleaseAll() {
	account.producedBytes.Store(0)
	if account.ReleaseBytes(account.GetUsedBytes()); account.valueBytes.Load() > 0 {
		account.Budget.tryReserve(-account.valueBytes.Swap(0))
	}
}

// ReserveValue precedes the allocation of an intermediate value. The account keeps room for the largest one until ReleaseAll.
func (account *Account) ReserveValue(byteCount int64) error {
	for {
		reservedBytes := account.valueBytes.Load()
		if byteCount <= max(reservedBytes, chunkBytes) {
			return nil
		} else if !account.Budget.tryReserve(byteCount - reservedBytes) {
			return ErrExhausted
		} else if account.valueBytes.CompareAndSwap(reservedBytes, byteCount) {
			return nil
		}
		account.Budget.tryReserve(reservedBytes - byteCount)
	}
}

// GetUsedBytes returns the recorded bytes.
func (account *Account) GetUsedBytes() int64 { return account.usedBytes.Load() }

type accountKey struct{}

// WithAccount returns a context for which ChargeContext uses account.
func WithAccount(ctx context.Context, account *Account) context.Context {
	return context.WithValue(ctx, accountKey{}, account)
}

// RecordValue follows the allocation of an intermediate value, and returns ErrExhausted if the heap is exceeded. The account
// of ctx reserves only its largest value, but an argument list or a row may hold any number of them.
func RecordValue(ctx context.Context, byteCount int64) error {
	account, ok := ctx.Value(accountKey{}).(*Account)
	if !ok || account.Budget == nil || account.Budget.IsHeapExceeded == nil {
		return nil
	}
	if totalBytes := account.producedBytes.Add(byteCount); totalBytes/heapCheckBytes != (totalBytes-byteCount)/heapCheckBytes && account.Budget.IsHeapExceeded() {
		return ErrExhausted
	}
	return nil
}

// ChargeContext is AddBytes on the account of ctx, if it has one. The account's owner releases the bytes.
func ChargeContext(ctx context.Context, byteCount int64) error {
	if account, ok := ctx.Value(accountKey{}).(*Account); ok {
		return account.AddBytes(byteCount)
	}
	return nil
}
