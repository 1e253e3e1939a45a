package metakv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"rangefill/internal/rpc"
)

const (
	probeDelay    = 50 * time.Millisecond
	readTimeout   = 1500 * time.Millisecond
	commitTimeout = 4 * time.Second
	// commitGracePeriod after its member is suspected, a commit ends with an unknown outcome.
	commitGracePeriod = 500 * time.Millisecond
	// commitTimeoutPerByte adds about 1 s for each MiB of values.
	commitTimeoutPerByte = time.Microsecond
	listPageLimit        = 2000
)

// WatchTimeout is practically infinite: the pool resets the connection to a paused member, and a member that
// loses its leader ends the stream. The watch then resumes on another member.
const WatchTimeout = 365 * 24 * time.Hour

// etcdStore calls etcd's gRPC API directly. The etcd client would balance calls over all members,
// so a paused member would delay a third of them until its 10 s keepalive expired.
type etcdStore struct {
	members *rpc.Failover
}

// NewEtcd returns a Store on the etcd cluster that members reaches.
func NewEtcd(members *rpc.Failover) Store {
	return &etcdStore{members: members}
}

// callEtcd retries an idempotent attempt.
func (store *etcdStore) callEtcd(ctx context.Context, timeout time.Duration, attempt func(context.Context, *grpc.ClientConn) error) error {
	return store.members.Call(ctx, timeout, store.wrapAttempt(attempt))
}

// wrapAttempt makes a member without a leader reject attempt at once, and probes a member that is slow to answer.
func (store *etcdStore) wrapAttempt(attempt func(context.Context, *grpc.ClientConn) error) func(context.Context, *grpc.ClientConn) error {
	return func(ctx context.Context, connection *grpc.ClientConn) error {
		defer time.AfterFunc(probeDelay, func() { store.members.ProbeMember(rpc.GetAddress(connection)) }).Stop()
		return convertError(attempt(clientv3.WithRequireLeader(ctx), connection))
	}
}

func convertError(err error) error {
	if err == nil {
		return nil
	}
	switch cause := rpctypes.Error(err); {
	case errors.Is(cause, rpctypes.ErrLeaseNotFound):
		return ErrLeaseNotFound
	case errors.Is(cause, rpctypes.ErrCompacted):
		return ErrCompacted
	case errors.Is(cause, rpctypes.ErrTooManyOps):
		return fmt.Errorf("%w: %s; upgrade the meta nodes", ErrInvalidTransaction, cause.Error())
	case errors.Is(cause, rpctypes.ErrTooManyRequests), errors.Is(err, io.EOF), isRejectedByMember(err), status.Convert(err).Message() == "raft: stopped":
		return status.Error(codes.Unavailable, err.Error())
	default:
		return err
	}
}

// isRejectedByMember reports whether the member refused a request before proposing it.
func isRejectedByMember(err error) bool {
	return errors.Is(err, rpctypes.ErrGRPCNoLeader) || errors.Is(err, rpctypes.ErrGRPCNotSupportedForLearner) ||
		errors.Is(err, rpctypes.ErrGRPCRequestTooManyRequests) || status.Convert(err).Message() == "raft proposal dropped"
}

func convertEntry(pair *mvccpb.KeyValue) Entry {
	return Entry{
		Key: string(pair.Key), Value: pair.Value, Lease: LeaseID(pair.Lease),
		CreateRevision: pair.CreateRevision, ModRevision: pair.ModRevision,
	}
}

// makeKeyRange returns etcd's key and range_end for a key or a prefix.
func makeKeyRange(key string, isPrefix bool) (start, end []byte) {
	if !isPrefix {
		return []byte(key), nil
	}
	return []byte(max(key, "\x00")), []byte(clientv3.GetPrefixRangeEnd(key))
}

func (store *etcdStore) readRange(ctx context.Context, request *etcdserverpb.RangeRequest) (response *etcdserverpb.RangeResponse, err error) {
	err = store.callEtcd(ctx, readTimeout, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
		response, err = etcdserverpb.NewKVClient(connection).Range(ctx, request)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("read etcd key %q: %w", request.Key, err)
	}
	return response, nil
}

func (store *etcdStore) Get(ctx context.Context, key string) (Entry, error) {
	response, err := store.readRange(ctx, &etcdserverpb.RangeRequest{Key: []byte(key)})
	if err != nil || len(response.Kvs) == 0 {
		return Entry{Key: key}, err
	}
	return convertEntry(response.Kvs[0]), nil
}

func (store *etcdStore) List(ctx context.Context, prefix string) ([]Entry, int64, error) {
	for {
		entries, revision, err := store.listPages(ctx, prefix)
		if !errors.Is(err, ErrCompacted) {
			return entries, revision, err
		}
	}
}

func (store *etcdStore) listPages(ctx context.Context, prefix string) (entries []Entry, revision int64, err error) {
	start, end := makeKeyRange(prefix, true)
	for limit := int64(listPageLimit); ; {
		response, err := store.readRange(ctx, &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, Limit: limit, Revision: revision})
		if status.Code(err) == codes.ResourceExhausted && limit > 1 {
			limit /= 2 // The page exceeded the message limit.
			continue
		}
		if err != nil {
			return nil, 0, err
		}
		if revision == 0 {
			revision = response.Header.Revision
		}
		for _, pair := range response.Kvs {
			entries = append(entries, convertEntry(pair))
		}
		if !response.More {
			return entries, revision, nil
		}
		start = []byte(entries[len(entries)-1].Key + "\x00")
	}
}

func (store *etcdStore) ListPage(ctx context.Context, prefix, afterKey string, limit int) (entries []Entry, _ error) {
	start, end := makeKeyRange(prefix, true)
	if afterKey != "" {
		start = []byte(afterKey + "\x00")
	}
	response, err := store.readRange(ctx, &etcdserverpb.RangeRequest{Key: start, RangeEnd: end, Limit: int64(limit)})
	for _, pair := range response.GetKvs() {
		entries = append(entries, convertEntry(pair))
	}
	return entries, err
}

func makeTransaction(conditions []Condition, operations []Operation) *etcdserverpb.TxnRequest {
	request := &etcdserverpb.TxnRequest{}
	for _, condition := range conditions {
		compare := &etcdserverpb.Compare{
			Result: etcdserverpb.Compare_EQUAL, Target: etcdserverpb.Compare_MOD,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: condition.Revision},
		}
		if condition.IsCreateRevision {
			compare.Target = etcdserverpb.Compare_CREATE
			compare.TargetUnion = &etcdserverpb.Compare_CreateRevision{CreateRevision: condition.Revision}
		}
		compare.Key, compare.RangeEnd = makeKeyRange(condition.Key, condition.IsPrefix)
		request.Compare = append(request.Compare, compare)
	}
	for _, operation := range operations {
		start, end := makeKeyRange(operation.Key, operation.IsPrefix)
		converted := &etcdserverpb.RequestOp{}
		if operation.IsDelete {
			converted.Request = &etcdserverpb.RequestOp_RequestDeleteRange{
				RequestDeleteRange: &etcdserverpb.DeleteRangeRequest{Key: start, RangeEnd: end},
			}
		} else {
			converted.Request = &etcdserverpb.RequestOp_RequestPut{
				RequestPut: &etcdserverpb.PutRequest{Key: start, Value: operation.Value, Lease: int64(operation.Lease)},
			}
		}
		request.Success = append(request.Success, converted)
	}
	return request
}

// ComputeTransferTimeout returns the time that a timeout of Commit must add for the size of operations.
func ComputeTransferTimeout(operations []Operation) (timeout time.Duration) {
	for _, operation := range operations {
		timeout += time.Duration(len(operation.Value)) * commitTimeoutPerByte
	}
	return timeout
}

func (store *etcdStore) Commit(ctx context.Context, conditions []Condition, operations ...Operation) (CommitResult, error) {
	if err := ValidateTransaction(conditions, operations); err != nil {
		return CommitResult{}, err
	}
	request := makeTransaction(conditions, operations)
	var response *etcdserverpb.TxnResponse
	var commitError error
	err := store.members.CallWithGracePeriod(ctx, commitTimeout+ComputeTransferTimeout(operations), commitGracePeriod, store.wrapAttempt(func(ctx context.Context, connection *grpc.ClientConn) error {
		connectContext, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if err := rpc.WaitUntilConnected(connectContext, connection); err != nil {
			return err
		}
		var err error
		if response, err = etcdserverpb.NewKVClient(connection).Txn(ctx, request); err == nil || isRejectedByMember(err) || rpc.IsRejectedByMeta(err) {
			return err
		}
		// The transaction may have been proposed, so it must not be sent again.
		if commitError = convertError(err); rpc.IsTransient(commitError) && !errors.Is(ctx.Err(), context.Canceled) {
			store.members.ReportFailure(rpc.GetAddress(connection), err)
		}
		return nil
	}))
	if commitError != nil {
		err = errors.Join(commitError, ctx.Err())
	}
	if err != nil {
		return CommitResult{}, fmt.Errorf("commit etcd transaction: %w", err)
	}
	return CommitResult{IsApplied: response.Succeeded, Revision: response.Header.Revision}, nil
}

func (store *etcdStore) Watch(ctx context.Context, prefix string, afterRevision int64, onChange func([]Entry) bool) error {
	start, end := makeKeyRange(prefix, true)
	return store.callEtcd(ctx, WatchTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		stream, err := etcdserverpb.NewWatchClient(connection).Watch(ctx)
		if err != nil {
			return err
		}
		if err := stream.Send(&etcdserverpb.WatchRequest{RequestUnion: &etcdserverpb.WatchRequest_CreateRequest{
			CreateRequest: &etcdserverpb.WatchCreateRequest{Key: start, RangeEnd: end, StartRevision: afterRevision + 1},
		}}); err != nil {
			return err
		}
		for {
			response, err := stream.Recv()
			switch {
			case err != nil:
				return err
			case response.CompactRevision != 0:
				return ErrCompacted
			case response.Canceled:
				return status.Errorf(codes.Unavailable, "etcd cancelled the watch of %q: %s", prefix, response.CancelReason)
			case len(response.Events) == 0:
				continue
			}
			changes := make([]Entry, len(response.Events))
			for index, event := range response.Events {
				changes[index] = convertEntry(event.Kv)
			}
			afterRevision = changes[len(changes)-1].ModRevision
			if !onChange(changes) {
				return nil
			}
		}
	})
}

func (store *etcdStore) GrantLease(ctx context.Context, ttl time.Duration) (lease LeaseID, err error) {
	// A lease granted by a failed attempt is unused and expires.
	err = store.callEtcd(ctx, readTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		lease, err = createLease(ctx, connection, ttl)
		return err
	})
	return lease, err
}

func (store *etcdStore) RenewLease(ctx context.Context, lease LeaseID) error {
	return store.callEtcd(ctx, readTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		return writeRenewal(ctx, connection, lease)
	})
}

func (store *etcdStore) RevokeLease(ctx context.Context, lease LeaseID) error {
	err := store.callEtcd(ctx, readTimeout, func(ctx context.Context, connection *grpc.ClientConn) error {
		_, err := etcdserverpb.NewLeaseClient(connection).LeaseRevoke(ctx, &etcdserverpb.LeaseRevokeRequest{ID: int64(lease)})
		return err
	})
	if errors.Is(err, ErrLeaseNotFound) {
		return nil
	}
	return err
}
