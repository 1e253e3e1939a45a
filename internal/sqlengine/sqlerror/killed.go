package sqlerror

import "errors"

// ErrKilled is the context.Cause of a statement that KILL QUERY or KILL CONNECTION has interrupted.
// After a disconnection or a shutdown the cause is context.Canceled.
var ErrKilled = errors.New("the statement was killed")
