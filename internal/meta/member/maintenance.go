package member

// etcd's periodic compaction keeps historyRetention, whatever that costs, and its file never
// shrinks. At its limit etcd raises the NOSPACE alarm and refuses writes until someone clears it.

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"rangefill/internal/platform/concurrency"
)

const (
	maintenanceInterval = time.Second
	// A file is defragmented once half of it is free, and that is more than 1/minFreeDivisor of the limit.
	minFreeDivisor = 32
	// A member applies nothing while it defragments, so each has its own time slot of defragmentationSlotDuration.
	defragmentationSlotDuration = time.Minute
)

var databaseUsageRatio = promauto.NewGauge(prometheus.GaugeOpts{
	Name: "rangefill_meta_database_usage_ratio", Help: "The size of the meta database file, as a share of --database-max-bytes.",
})

// maintainDatabase keeps etcd's file below its limit, and clears the alarm, until ctx ends. A
// failed step is repeated in the next round.
func (member *Member) maintainDatabase(ctx context.Context, server *etcdserver.EtcdServer) {
	maxBytes := member.config.DatabaseMaxBytes
	for concurrency.SleepUntilTick(ctx, concurrency.System, maintenanceInterval) == nil {
		alarms := slices.DeleteFunc(server.Alarms(), func(alarm *etcdserverpb.AlarmMember) bool { return alarm.Alarm != etcdserverpb.AlarmType_NOSPACE })
		if member.IsLeader() && (len(alarms) > 0 || server.Backend().SizeInUse() > maxBytes/2) {
			_, _ = server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: server.KV().Rev(), Physical: true})
		}
		sizeBytes := server.Backend().Size()
		freeBytes := sizeBytes - server.Backend().SizeInUse()
		isUrgent := len(alarms) > 0 || sizeBytes > maxBytes/4*3
		if freeBytes > maxBytes/minFreeDivisor && (len(alarms) > 0 || freeBytes > sizeBytes/2 && (isUrgent || isOwnTimeSlot(server))) {
			if !isUrgent {
				member.transferLeadership(server)
			}
			err := server.Defragment()
			member.config.Logger.Info("defragmented the database", "previous_bytes", sizeBytes, "size_bytes", server.Backend().Size(), "error", err)
			sizeBytes = server.Backend().Size()
		}
		databaseUsageRatio.Set(float64(sizeBytes) / float64(maxBytes))
		if sizeBytes < maxBytes/10*9 {
			// A member that is still full raises its alarm again.
			for _, alarm := range alarms {
				_, _ = server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
			}
		}
	}
}

func isOwnTimeSlot(server *etcdserver.EtcdServer) bool {
	members := server.Cluster().Members()
	index := slices.IndexFunc(members, func(peer *membership.Member) bool { return peer.ID == server.MemberID() })
	return index >= 0 && time.Now().UnixNano()/int64(defragmentationSlotDuration)%int64(len(members)) == int64(index)
}
