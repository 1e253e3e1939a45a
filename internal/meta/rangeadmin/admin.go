// Package rangeadmin changes ranges through the stores' RangeAdmin service. The scheduler, the churn
// generator and the command line share it.
//
// Invariant: a method returns nil only after the range's leader has confirmed the change.
package rangeadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
	"rangefill/internal/rpc/pb"
)

const (
	// maxAttemptCount bounds a change to about 3 s of backoff, enough for one election.
	maxAttemptCount = 40
	maxBackoff      = 100 * time.Millisecond
)

// ErrRangeChanged means that the range was split, merged or moved by someone else. The change was
// not made, unless an attempt with an unknown outcome made it.
var ErrRangeChanged = errors.New("the range changed concurrently")

// Admin is safe for concurrent use.
type Admin struct {
	meta *metaclient.Client
}

// New returns an Admin for the cluster of meta.
func New(meta *metaclient.Client) *Admin {
	return &Admin{meta: meta}
}

// ListVoters returns the stores that are voters once any joint configuration has ended.
func ListVoters(descriptor *pb.RangeDescriptor) []uint64 {
	storeIDs := make([]uint64, 0, len(descriptor.Replicas))
	for _, replica := range descriptor.Replicas {
		if replica.Role == pb.ReplicaRole_REPLICA_ROLE_VOTER || replica.Role == pb.ReplicaRole_REPLICA_ROLE_INCOMING_VOTER {
			storeIDs = append(storeIDs, replica.StoreId)
		}
	}
	return storeIDs
}

// IsMoving reports whether the range has a learner or a joint configuration.
func IsMoving(descriptor *pb.RangeDescriptor) bool {
	return slices.ContainsFunc(descriptor.Replicas, func(replica *pb.Replica) bool { return replica.Role != pb.ReplicaRole_REPLICA_ROLE_VOTER })
}

// HasVoters reports whether the range's replicas are exactly voters on storeIDs.
func HasVoters(descriptor *pb.RangeDescriptor, storeIDs []uint64) bool {
	return !IsMoving(descriptor) && len(descriptor.Replicas) == len(storeIDs) &&
		!slices.ContainsFunc(storeIDs, func(storeID uint64) bool { return descriptor.FindReplica(storeID) == nil })
}

func findRoute(routes []*pb.RangeRoute, rangeID uint64) *pb.RangeRoute {
	for _, route := range routes {
		if route.GetRange().GetRangeId() == rangeID {
			return route
		}
	}
	return nil
}

// findNextStore returns the store of the replica that follows storeID, cyclically.
func findNextStore(descriptor *pb.RangeDescriptor, storeID uint64) uint64 {
	index := slices.IndexFunc(descriptor.Replicas, func(replica *pb.Replica) bool { return replica.StoreId == storeID })
	return descriptor.Replicas[(index+1)%len(descriptor.Replicas)].StoreId
}

// callLeader sends a change to the leader of a range. With followsEpoch it continues at newer
// epochs of the same range; without, it then fails with ErrRangeChanged.
func callLeader[Request any](ctx context.Context, admin *Admin, route *pb.RangeRoute, followsEpoch bool,
	method func(pb.RangeAdminClient, context.Context, Request, ...grpc.CallOption) (*pb.AdminResponse, error),
	makeRequest func(*pb.RangeHeader) Request,
) ([]*pb.RangeRoute, error) {
	descriptor, storeID := route.Range, route.LeaderStoreId
	if storeID == 0 {
		storeID = findNextStore(descriptor, 0)
	}
	backoff := concurrency.Backoff{Limit: maxBackoff}
	for attemptCount := 1; ; attemptCount++ {
		var response *pb.AdminResponse
		client, err := admin.meta.GetRangeAdminClient(ctx, storeID)
		if err == nil {
			if response, err = method(client, ctx, makeRequest(descriptor.MakeHeader())); err == nil {
				err = response.Error.AsError()
			}
		}
		if err == nil {
			return response.Routes, nil
		}
		err = fmt.Errorf("range %d on store %d: %w", descriptor.RangeId, storeID, err)
		routes := response.GetError().GetRoutes()
		current := findRoute(routes, descriptor.RangeId)
		hasNewEpoch := current.GetRange().GetEpoch() > descriptor.Epoch
		isReplaced := current == nil && slices.ContainsFunc(routes, func(other *pb.RangeRoute) bool {
			return other.Range.Epoch > descriptor.Epoch && other.Range.Span.ContainsKey(descriptor.Span.StartKey)
		})
		code := pb.GetErrorCode(err)
		switch {
		case isReplaced, hasNewEpoch && !followsEpoch, code == pb.ErrorCode_ERROR_CODE_STALE_EPOCH && !followsEpoch:
			return nil, fmt.Errorf("%w: %w", ErrRangeChanged, err)
		case !isRetryable(err) || attemptCount == maxAttemptCount:
			return nil, err
		case hasNewEpoch:
			descriptor = current.Range
		}
		if leaderStoreID := current.GetLeaderStoreId(); leaderStoreID != 0 {
			storeID = leaderStoreID
		} else if code != pb.ErrorCode_ERROR_CODE_OVERLOADED {
			storeID = findNextStore(descriptor, storeID)
		}
		if backoff.Wait(ctx, admin.meta.Runtime) != nil {
			return nil, fmt.Errorf("%w; last error: %w", ctx.Err(), err)
		}
	}
}

func isRetryable(err error) bool {
	switch pb.GetErrorCode(err) {
	case pb.ErrorCode_ERROR_CODE_STALE_EPOCH, pb.ErrorCode_ERROR_CODE_NOT_LEADER, pb.ErrorCode_ERROR_CODE_RANGE_NOT_FOUND,
		pb.ErrorCode_ERROR_CODE_UNAVAILABLE, pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		return true
	default:
		return rpc.IsTransient(err)
	}
}

// Split cuts a range at the ascending splitKeys and returns the parts.
func (admin *Admin) Split(ctx context.Context, route *pb.RangeRoute, splitKeys [][]byte) ([]*pb.RangeRoute, error) {
	return admin.splitRange(ctx, route, splitKeys, len(splitKeys))
}

// SplitEvenly cuts a range into partCount parts of about equal size and returns them.
func (admin *Admin) SplitEvenly(ctx context.Context, route *pb.RangeRoute, partCount int) ([]*pb.RangeRoute, error) {
	return admin.splitRange(ctx, route, nil, partCount-1)
}

func (admin *Admin) splitRange(ctx context.Context, route *pb.RangeRoute, splitKeys [][]byte, newRangeCount int) ([]*pb.RangeRoute, error) {
	firstID, err := admin.meta.AllocateRangeIDs(ctx, newRangeCount)
	if err != nil {
		return nil, err
	}
	rangeIDs := make([]uint64, newRangeCount)
	for index := range rangeIDs {
		rangeIDs[index] = firstID + uint64(index)
	}
	return callLeader(ctx, admin, route, false, pb.RangeAdminClient.Split, func(header *pb.RangeHeader) *pb.SplitRequest {
		return &pb.SplitRequest{Header: header, SplitKeys: splitKeys, NewRangeIds: rangeIDs}
	})
}

// Merge joins two adjacent ranges, first moving right to the stores of left if necessary.
func (admin *Admin) Merge(ctx context.Context, left, right *pb.RangeRoute) error {
	if voters := ListVoters(left.Range); !HasVoters(right.Range, voters) {
		var err error
		if right, err = admin.ChangeReplicas(ctx, right, voters); err != nil {
			return err
		}
	}
	_, err := callLeader(ctx, admin, left, false, pb.RangeAdminClient.Merge, func(header *pb.RangeHeader) *pb.MergeRequest {
		return &pb.MergeRequest{Left: header, Right: right.Range.MakeHeader()}
	})
	return err
}

// checkDistinctNodes refuses two disks of one node, such as a replaced one and its successor.
func (admin *Admin) checkDistinctNodes(ctx context.Context, storeIDs []uint64) error {
	storeIDsByName := map[string]uint64{}
	for _, storeID := range storeIDs {
		store, err := admin.meta.GetStore(ctx, storeID)
		if err != nil {
			return err
		}
		if store.Address == "" {
			continue // Meta has forgotten the store, whose name is a placeholder.
		}
		if otherID, isFound := storeIDsByName[store.Name]; isFound && otherID != storeID {
			return fmt.Errorf("stores %d and %d are both disks of %s (expected one replica per node)", otherID, storeID, store.Name)
		}
		storeIDsByName[store.Name] = storeID
	}
	return nil
}

// ChangeReplicas makes voterStoreIDs the only replicas of a range and returns its new route.
func (admin *Admin) ChangeReplicas(ctx context.Context, route *pb.RangeRoute, voterStoreIDs []uint64) (*pb.RangeRoute, error) {
	if err := admin.checkDistinctNodes(ctx, voterStoreIDs); err != nil {
		return nil, fmt.Errorf("move range %d: %w", route.Range.RangeId, err)
	}
	routes, err := callLeader(ctx, admin, route, true, pb.RangeAdminClient.ChangeReplicas, func(header *pb.RangeHeader) *pb.ChangeReplicasRequest {
		return &pb.ChangeReplicasRequest{Header: header, VoterStoreIds: voterStoreIDs}
	})
	if err != nil {
		return nil, err
	}
	moved := findRoute(routes, route.Range.RangeId)
	if moved == nil {
		return nil, fmt.Errorf("range %d: the response to a move has no route", route.Range.RangeId)
	}
	return moved, nil
}

// TransferLeader makes the voter on targetStoreID the leader of a range.
func (admin *Admin) TransferLeader(ctx context.Context, route *pb.RangeRoute, targetStoreID uint64) error {
	_, err := callLeader(ctx, admin, route, false, pb.RangeAdminClient.TransferLeader, func(header *pb.RangeHeader) *pb.TransferLeaderRequest {
		return &pb.TransferLeaderRequest{Header: header, TargetStoreId: targetStoreID}
	})
	return err
}

// RecoverRange makes the most recent surviving replica the only voter of a range whose quorum has
// ended through accepted losses. storeID holds any surviving replica, and following is as in pb.RecoverRangeRequest.
func (admin *Admin) RecoverRange(ctx context.Context, descriptor *pb.RangeDescriptor, following []*pb.RangeDescriptor, storeID, minEpoch uint64) error {
	for attemptCount := 1; ; attemptCount++ {
		client, err := admin.meta.GetRangeAdminClient(ctx, storeID)
		if err != nil {
			return err
		}
		response, err := client.RecoverRange(ctx, &pb.RecoverRangeRequest{Range: descriptor, StoreId: storeID, FollowingRanges: following, MinEpoch: minEpoch})
		if err = cmp.Or(err, response.GetError().AsError()); err == nil {
			return nil
		}
		betterStoreID := findRoute(response.GetError().GetRoutes(), descriptor.RangeId).GetLeaderStoreId()
		if pb.GetErrorCode(err) != pb.ErrorCode_ERROR_CODE_NOT_LEADER || attemptCount == len(descriptor.Replicas) {
			return fmt.Errorf("range %d on store %d: %w", descriptor.RangeId, storeID, err)
		}
		storeID = betterStoreID
	}
}
