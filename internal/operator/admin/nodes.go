package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/meta/registry"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	drainPollInterval = 250 * time.Millisecond
	peerProbeTimeout  = 5 * time.Second
)

// RemoveNode removes a node. It drains a live store, calling onProgress whenever the
// number of its replicas changes, and accepts the loss of a dead one, after onLoss if that can lose writes. A local node is then stopped.
// NAME@ID removes only one of the disks that a store has had. It can be repeated after an interruption.
func (client *Client) RemoveNode(ctx context.Context, name string, onProgress func(replicaCount uint64), onLoss func()) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	if status.Warning != "" {
		return errors.New(status.Warning)
	}
	member := status.FindNode(name)
	if member == nil && strings.Contains(name, "@") {
		return client.removeStore(ctx, &pb.RemoveStoreRequest{Name: name}, onProgress, onLoss)
	}
	if member == nil {
		return makeUnknownNodeError(name)
	}
	isLocal := member.LogPath != ""
	switch {
	case member.Role == node.RoleStore:
		if err = client.removeStore(ctx, &pb.RemoveStoreRequest{Name: name}, onProgress, onLoss); grpcstatus.Code(err) == codes.NotFound {
			err = nil // It has never registered.
		}
	case member.Role == node.RoleMeta:
		err = client.removeMetaMember(ctx, name)
	case member.IsAlive && !isLocal:
		err = fmt.Errorf("%s is running; stop it with SIGTERM, which hands over its work, and then remove it", name)
	}
	if err != nil {
		return err
	}
	if isLocal {
		if err := client.Local.RemoveNode(ctx, name); err != nil {
			return err
		}
	}
	var backoff concurrency.Backoff
	// The first attempts may go to a meta node that has just left.
	for node.RemoveRecord(ctx, client.Meta.KV, name) != nil {
		if err := backoff.Wait(ctx, concurrency.System); err != nil {
			return err
		}
	}
	return nil
}

func (client *Client) removeStore(ctx context.Context, request *pb.RemoveStoreRequest, onProgress func(replicaCount uint64), onLoss func()) error {
	var previousCount uint64
	var isMarked bool
	for {
		// Only this request drains, since the store may die during any of them.
		response, err := client.Meta.RemoveStore(ctx, &pb.RemoveStoreRequest{Name: request.Name, IsCheckOnly: true})
		if err == nil && response.IsLost && !isMarked {
			if isMarked, err = client.canRemovalLoseWrites(ctx, request.Name, response.ReplicaCount); isMarked {
				onLoss()
				err = client.MarkAllIndexesUnverified(ctx)
			}
		}
		if err == nil && response.IsLost {
			response, err = client.Meta.RemoveStore(ctx, request)
		}
		if err == nil && response.IsLost {
			return nil
		}
		if err != nil {
			return fmt.Errorf("remove %s: %w", request.Name, err)
		}
		if response.ReplicaCount != previousCount {
			previousCount = response.ReplicaCount
			onProgress(previousCount)
		}
		if err := concurrency.Sleep(ctx, concurrency.System, drainPollInterval); err != nil {
			return err
		}
	}
}

func (client *Client) removeMetaMember(ctx context.Context, name string) error {
	members, err := client.Meta.ListMembers(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(members, func(member metaclient.Member) bool { return member.Name == name })
	if index < 0 {
		return nil
	}
	if len(members) == 1 {
		return fmt.Errorf("%s is the last meta node; add another one first", name)
	}
	return client.Meta.RemoveMember(ctx, members[index].ID)
}

// WaitUntilStoppable returns once every range and the meta nodes have a quorum without the node with
// the name. It calls onWait with each new reason to wait.
func (client *Client) WaitUntilStoppable(ctx context.Context, name string, onWait func(reason string)) error {
	status, err := client.GetStatus(ctx)
	if err != nil {
		return err
	}
	member := status.FindNode(name)
	if member == nil {
		return makeUnknownNodeError(name)
	}
	for previousReason := ""; ; {
		switch member.Role {
		case node.RoleStore:
			linkError := client.checkRemainingLinks(ctx, name)
			err = cmp.Or(client.Meta.CheckStoreStop(ctx, name), linkError)
		case node.RoleMeta:
			err = client.Meta.CheckMemberStop(ctx, name)
		}
		if err == nil || grpcstatus.Code(err) == codes.NotFound {
			return nil
		}
		if reason := err.Error(); reason != previousReason && ctx.Err() == nil {
			previousReason = reason
			onWait(reason)
		}
		if err := concurrency.Sleep(ctx, concurrency.System, drainPollInterval); err != nil {
			return err
		}
	}
}

// checkRemainingLinks returns an error if two live stores that share a range with the named one cannot reach each
// other. Followers exchange no messages, so meta would learn of that only after their leader has stopped.
func (client *Client) checkRemainingLinks(ctx context.Context, name string) error {
	stores, err := client.listStores(ctx)
	if err != nil {
		return err
	}
	stopping, err := registry.FindByName(stores, name)
	if err != nil {
		return err
	}
	stores = slices.DeleteFunc(stores, func(store registry.Store) bool { return !store.IsAlive || store.StoreId == stopping.StoreId })
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	var group errgroup.Group
	for _, store := range stores {
		group.Go(func() error {
			storeClient, err := client.Meta.GetRangeAdminClient(ctx, store.StoreId)
			if err != nil {
				return err
			}
			response, err := storeClient.ProbePeers(ctx, &pb.ProbePeersRequest{StoppingStoreId: stopping.StoreId})
			if err != nil {
				return fmt.Errorf("%s does not answer: %w", store.Name, err)
			}
			for _, peer := range stores {
				if slices.Contains(response.UnreachableStoreIds, peer.StoreId) {
					return fmt.Errorf("%s cannot reach %s", store.Name, peer.Name)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func makeUnknownNodeError(name string) error {
	return fmt.Errorf("there is no node %q; `rangefill cluster status` lists the nodes", name)
}
