package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/meta"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	timestampMethod = "/timestamps"
	// timestampCallTimeout stands for the silence after which a connection fails.
	timestampCallTimeout = time.Second
	// timestampClientCount is the number of extra processes with Faults.IssuerWeight.
	timestampClientCount = 4
)

func serveTimestamps(node *nodeProcess, server *meta.Server, stream *serverStream) error {
	request := &pb.TimestampRequest{}
	if err := stream.RecvMsg(request); err != nil {
		return err
	}
	var response *pb.TimestampResponse
	finished := node.NewEvent()
	server.GrantTimestamps(stream.context, request, func(granted *pb.TimestampResponse) {
		response = granted
		finished.Set()
	})
	if response == nil {
		if err := finished.Wait(stream.context); err != nil {
			return status.FromContextError(err).Err()
		}
	}
	return stream.SendMsg(response)
}

// timestampClient connects metaclient.TimestampRounds to the simulated network, and checks its results.
type timestampClient struct {
	node    *nodeProcess
	context context.Context //nolint:containedctx // Bounds the calls.
	rounds  metaclient.TimestampRounds
	// nextDone is set with the result of the newest batch.
	nextDone concurrency.Event
	timer    concurrency.Timer
}

// timestampRecord holds all timestamps that any process has received.
type timestampRecord struct {
	highest    uint64
	isReturned map[uint64]bool
}

func (client *timestampClient) GetTimestamp(ctx context.Context) (uint64, error) {
	world := client.node.world
	record, lowerBound := &world.timestamps, world.timestamps.highest
	batch, callerIndex := client.rounds.AddCaller()
	if callerIndex == 0 {
		client.nextDone = client.node.NewEvent()
		batch.OnResult = client.nextDone.Set
	}
	done := client.nextDone
	client.pollRounds()
	if err := done.Wait(ctx); err != nil {
		return 0, errors.Join(err, client.rounds.GetLastError())
	}
	timestamp := batch.GetTimestamp(callerIndex)
	if timestamp <= lowerBound || record.isReturned[timestamp] {
		world.reportViolation("%s has received timestamp=%d (expected a new one above %d)", client.node.name, timestamp, lowerBound)
	}
	if record.isReturned == nil {
		record.isReturned = map[uint64]bool{}
	}
	record.highest, record.isReturned[timestamp] = max(record.highest, timestamp), true
	return timestamp, nil
}

func (client *timestampClient) pollRounds() {
	node := client.node
	if client.context.Err() != nil {
		return
	}
	for _, target := range node.world.metas {
		client.rounds.AddAddress(target.name)
	}
	var calls []func()
	dueTime := client.rounds.Poll(node.GetUptime(), func(address string, request *pb.TimestampRequest) {
		calls = append(calls, func() { client.sendRequest(address, request) })
	})
	if client.timer != nil {
		client.timer.Stop()
	}
	if dueTime != 0 {
		client.timer = node.AfterFunc(dueTime-node.GetUptime(), client.pollRounds)
	}
	for _, call := range calls {
		node.Go(call)
	}
}

func callIssuer(ctx context.Context, node *nodeProcess, address string, request *pb.TimestampRequest) (*pb.TimestampResponse, error) {
	ctx, cancel := node.WithTimeout(ctx, timestampCallTimeout)
	defer cancel()
	response := &pb.TimestampResponse{}
	return response, connection{node.world, node.process, address}.Invoke(ctx, timestampMethod, request, response)
}

func (client *timestampClient) sendRequest(address string, request *pb.TimestampRequest) {
	node := client.node
	if response, err := callIssuer(client.context, node, address, request); err != nil {
		client.rounds.RecordFailure(node.GetUptime(), address, errors.New(status.Convert(err).Message()))
	} else {
		client.rounds.RecordResponse(node.GetUptime(), address, response)
	}
	client.pollRounds()
}

// runTimestampClient also abandons large requests. Those move the issuers' counters ahead of their clocks, which would otherwise order most timestamps by themselves.
func (world *world) runTimestampClient(_ int, node *nodeProcess) {
	for node.sleep(node.context, world.drawScaledDuration(100*time.Millisecond)) == nil && world.areFaultsActive {
		if world.drawChance(0.3) {
			address, count := drawElement(world.scheduler, world.metas).name, keys.AddDuration(0, world.drawDuration(0, 150*time.Millisecond))/keys.TimestampStride
			node.Go(func() { _, _ = callIssuer(node.context, node, address, &pb.TimestampRequest{Count: uint32(count)}) })
		}
		calls := concurrency.NewWaitGroup(node)
		for range 1 + world.random.IntN(3) {
			calls.Go(func() {
				if _, err := node.meta.GetTimestamp(node.context); err == nil {
					world.statistics.ExtraTimestampCount++
				}
			})
		}
		calls.Wait()
	}
	_ = node.NewEvent().Wait(node.context)
}

// delaySyncs lengthens the steps of a change of the generation.
func delaySyncs(node *nodeProcess, opened *listener) {
	world, handle := node.world, opened.methods[pb.TimestampIssuer_SyncIssuer_FullMethodName]
	opened.methods[pb.TimestampIssuer_SyncIssuer_FullMethodName] = func(stream *serverStream) error {
		if world.areFaultsActive && world.config.IssuerWeight > 0 {
			_ = node.sleep(stream.context, world.drawScaledDuration(400*time.Millisecond))
		}
		return handle(stream)
	}
}

func (world *world) restartProcess(target *machine) {
	if target.current != nil {
		world.statistics.RestartCount++
		target.killProcess()
		target.startIfAllowed()
	}
}

// injectIssuerFault changes the voters, restarts meta nodes quickly, or cuts one from some of the other processes, which can include etcd.
func (world *world) injectIssuerFault() {
	target := drawElement(world.scheduler, world.metas)
	switch world.random.IntN(7) {
	case 3, 4:
		world.nonVoters = slices.DeleteFunc(slices.Clone(world.metas), func(other *machine) bool { return other == target || world.drawChance(0.3) })
	case 0:
		world.restartProcess(target)
	case 1:
		world.injectMetaFault()
	case 2:
		// The only issuer that keeps its memory has missed the latest timestamps.
		clients := slices.DeleteFunc(slices.Clone(world.machines), func(other *machine) bool { return slices.Contains(world.metas, other) })
		heal := world.blockLinks([]string{target.name}, append(listNames(clients), world.client.name), true)
		world.healAfter(300*time.Millisecond, "restart of the others", target.name, func() {
			heal()
			for _, other := range world.metas {
				if other != target {
					world.restartProcess(other)
				}
			}
		})
	default:
		others := slices.DeleteFunc(append(listNames(world.machines), world.etcd.name), func(name string) bool { return name == target.name || world.drawChance(0.5) })
		world.healLater("cut", target.name, world.blockLinks([]string{target.name}, others, true))
	}
}
