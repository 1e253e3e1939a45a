package scalar

import (
	"context"
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"rangefill/internal/sqlengine/sqlerror"
)

const maxLockNameLength = 64

// NamedLocks is implemented by namedlock.Holder.
type NamedLocks interface {
	AcquireLock(ctx context.Context, name string, timeout time.Duration) (bool, error)
	ReleaseLock(name string) bool
	ReleaseAllLocks() int64
	FindOwner(ctx context.Context, name string) (connectionID uint64, err error)
}

// LockingSession is a session that can hold named locks.
type LockingSession interface{ GetNamedLocks() NamedLocks }

var lockFunctions = map[string]*definition{
	"get_lock": defineLockFunction("si", returnSigned, func(in *invocation, locks NamedLocks, name string) (any, error) {
		seconds, _ := in.evaluateArgument(1).(int64)
		if seconds < 0 || seconds > math.MaxInt32 {
			seconds = math.MaxInt32
		}
		isAcquired, err := locks.AcquireLock(in.ctx, name, time.Duration(seconds)*time.Second)
		return selectValue[int64](isAcquired, 1, 0), err
	}),
	"release_lock": defineLockFunction("s", returnSigned, func(in *invocation, locks NamedLocks, name string) (any, error) {
		if locks.ReleaseLock(name) {
			return int64(1), nil
		}
		connectionID, err := locks.FindOwner(in.ctx, name)
		return selectValue[any](connectionID == 0, nil, int64(0)), err
	}),
	"release_all_locks": defineLockFunction("", returnUnsigned, func(_ *invocation, locks NamedLocks, _ string) (any, error) {
		return uint64(locks.ReleaseAllLocks()), nil
	}),
	"is_free_lock": defineLockFunction("s", returnSigned, func(in *invocation, locks NamedLocks, name string) (any, error) {
		connectionID, err := locks.FindOwner(in.ctx, name)
		return selectValue[int64](connectionID == 0, 1, 0), err
	}),
	"is_used_lock": defineLockFunction("s", returnUnsigned, func(in *invocation, locks NamedLocks, name string) (any, error) {
		connectionID, err := locks.FindOwner(in.ctx, name)
		return selectValue[any](connectionID == 0, nil, connectionID), err
	}),
}

// defineLockFunction passes the first argument, if there is one, to compute as a lowercase name.
func defineLockFunction(parameters string, inferType typeRule, compute func(in *invocation, locks NamedLocks, name string) (any, error)) *definition {
	return &definition{parameters: parameters, inferType: inferType, isLazy: true, isVolatile: true, compute: func(in *invocation) any {
		session, canLock := in.ctx.Session.(LockingSession)
		if !canLock {
			return in.rejectValue("named locks outside a client's session")
		}
		var name string
		if parameters != "" {
			name, _ = in.evaluateArgument(0).(string)
			if name == "" {
				return in.setError(sqlerror.WrongLockName.New("Incorrect user-level lock name: expected neither NULL nor an empty string"))
			} else if utf8.RuneCountInString(name) > maxLockNameLength {
				return in.setError(sqlerror.LockNameTooLong.New("User-level lock name '%.80s' has more than %d characters", name, maxLockNameLength))
			}
		}
		value, err := compute(in, session.GetNamedLocks(), strings.ToLower(name))
		in.setError(err)
		return value
	}}
}
