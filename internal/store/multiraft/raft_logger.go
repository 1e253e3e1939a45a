package multiraft

import (
	"fmt"
	"log/slog"
)

// raftLogger discards Raft's narration, which would be a line per election of every range.
type raftLogger struct{ replica *Replica }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (logger raftLogger) Error(values ...any) { logger.Errorf("%s", fmt.Sprint(values...)) }

func (logger raftLogger) Fatal(values ...any) { logger.Panic(values...) }

func (logger raftLogger) Panic(values ...any) { logger.Panicf("%s", fmt.Sprint(values...)) }

func (logger raftLogger) Errorf(format string, values ...any) {
	logger.replica.core.config.Logger.Error(fmt.Sprintf(format, values...), slog.Uint64("range_id", logger.replica.RangeID))
}

func (logger raftLogger) Fatalf(format string, values ...any) { logger.Panicf(format, values...) }

func (logger raftLogger) Panicf(format string, values ...any) {
	panic(fmt.Sprintf("raft: store_id=%d, range_id=%d: %s", logger.replica.core.config.StoreID, logger.replica.RangeID, fmt.Sprintf(format, values...)))
}
