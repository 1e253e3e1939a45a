package member

// etcd keeps its last 5,000 log entries in memory, whatever their size, and that count is fixed while it runs. A
// smaller one would send a snapshot to every follower that lags briefly. So a large write is padded with empty entries.

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/protobuf/proto"
)

const maxAverageEntryBytes = 32 << 10

// padLog ignores errors, which the transaction then gets too.
func padLog(ctx context.Context, server *etcdserver.EtcdServer, transaction *etcdserverpb.TxnRequest) {
	var proposals sync.WaitGroup
	for range proto.Size(transaction) / maxAverageEntryBytes {
		// This request passes through the log and changes nothing.
		proposals.Go(func() { _, _ = server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_GET}) })
	}
	proposals.Wait()
}
