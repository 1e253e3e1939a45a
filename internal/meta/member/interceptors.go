package member

import (
	"context"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc/pb"
)

// errNotProposed is an error after which a client may send its transaction to another member.
var errNotProposed = rpctypes.ErrGRPCNoLeader

// checkCall lets only the calls that describe the membership pass before the database is verified.
func (member *Member) checkCall(ctx context.Context, method string) error {
	if strings.HasPrefix(method, "/etcdserverpb.Cluster/") || strings.HasPrefix(method, "/etcdserverpb.Maintenance/") || method == pb.MetaLinks_ListReachablePeers_FullMethodName {
		return nil
	}
	if !member.isVerified.Load() || member.checksums.hasDamagedRead() {
		return errNotProposed
	}
	if member.config.CheckCall == nil {
		return nil
	}
	return member.config.CheckCall(ctx)
}

func (member *Member) checkUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := member.checkCall(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	transaction, isTransaction := request.(*etcdserverpb.TxnRequest)
	if isTransaction {
		server := member.running.Load().server
		if err := member.checksums.checkConditions(ctx, server.KV(), transaction); err != nil {
			return nil, err
		}
		padLog(ctx, server, transaction)
	}
	response, err := member.handleWithCurrentQuota(ctx, request, handle)
	if err := member.recordAdmission(); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if isTransaction && member.checksums.hasDamagedRead() {
		return nil, errDamagedRead
	}
	if rangeRequest, isRange := request.(*etcdserverpb.RangeRequest); isRange && err == nil {
		err = member.checksums.checkRange(ctx, rangeRequest, response.(*etcdserverpb.RangeResponse))
	}
	return response, err
}

// handleWithCurrentQuota replaces etcd's handlers that check the quota. Those keep the backend from the start,
// and would use its last size for ever once a snapshot has replaced it.
func (member *Member) handleWithCurrentQuota(ctx context.Context, request any, handle grpc.UnaryHandler) (any, error) {
	switch request := request.(type) {
	case *etcdserverpb.TxnRequest:
		return v3rpc.NewQuotaKVServer(member.running.Load().server).Txn(ctx, request)
	case *etcdserverpb.LeaseGrantRequest:
		return v3rpc.NewQuotaLeaseServer(member.running.Load().server).LeaseGrant(ctx, request)
	default:
		return handle(ctx, request)
	}
}

func (member *Member) checkStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	damageSignal := member.checksums.damageSignal.Load()
	if err := member.checkCall(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	if info.FullMethod != etcdserverpb.Watch_Watch_FullMethodName {
		return handle(service, stream)
	}
	checked := &checkedStream{ServerStream: stream, checksums: member.checksums, damageSignal: damageSignal}
	store := member.running.Load().server.KV()
	go checked.cancelOnDamagedRead(store)
	return handle(service, replayLimitedStream{ServerStream: checked, getRevision: store.Rev})
}
