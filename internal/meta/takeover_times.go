package meta

import (
	"context"
	"strings"
	"time"

	"rangefill/internal/meta/events"
)

// listTakeoverTimes is timestamp.Config.ListTakeoverTimes. It reads the events as 23a1ea9f has written them.
func (server *Server) listTakeoverTimes(ctx context.Context) (times []time.Time) {
	recorded, err := events.ListEvents(ctx, server.meta.KV)
	if err != nil {
		// No statement could run without the oracle.
		server.logger.Warn("AS OF may miss commits just after a failover of the earlier release", "error", err)
	}
	for index, event := range recorded {
		isFirstLeader := index == 0 && len(recorded) < events.MaxEventCount
		if !isFirstLeader && strings.HasSuffix(event.Message, " is the meta leader") {
			times = append(times, event.Time)
		}
	}
	return times
}
