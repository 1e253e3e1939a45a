package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"rangefill/internal/cluster/kvclient"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/jobs"
	"rangefill/internal/jobs/worker"
	"rangefill/internal/rpc/pb"
	"rangefill/internal/store/multiraft"
)

// machine runs one node, as one process after another.
type machine struct {
	world *world
	name  string
	// runRole returns once the process's context has ended.
	runRole func(*nodeProcess)
	// current is nil while no process runs.
	current *nodeProcess
	// downCount is the number of faults that keep the node from starting.
	downCount int
}

// nodeProcess is a process with its production clients.
type nodeProcess struct {
	*process
	world        *world
	logger       *slog.Logger
	metadata     *metadataClient
	meta         *metaclient.Client
	transport    kvclient.Transport
	kv           *kvclient.Client
	closeClients func()
}

// processLogHandler drops the records of a crashed process, and checks the warnings of a running one.
type processLogHandler struct {
	slog.Handler
	node *nodeProcess
}

func (handler processLogHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return !handler.node.isCrashed && (level == slog.LevelWarn || handler.Handler.Enabled(ctx, level))
}

func (handler processLogHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return processLogHandler{handler.Handler.WithAttrs(attributes), handler.node}
}

func (handler processLogHandler) Handle(ctx context.Context, record slog.Record) error {
	if world := handler.node.world; world.config.ForbidsBlockedMerges && record.Message == multiraft.MissingFrozenReplicaWarning {
		world.reportViolation("%s has deleted a replica that a merge needs", handler.node.name)
	}
	return handler.Handler.Handle(ctx, record)
}

func (world *world) newNodeProcess(name string) *nodeProcess {
	node := &nodeProcess{process: newProcess(world.scheduler, name), world: world}
	node.logger = slog.New(processLogHandler{world.logger.With("node", name).Handler(), node})
	node.metadata = &metadataClient{world: world, process: node.process}
	// As in a real process, the clients outlive the request to stop.
	clientContext, closeClients := node.withCancel(context.Background())
	node.meta = metaclient.New(clientContext, node.process, node.metadata, &metaTransport{client: node, timestampClient: timestampClient{node: node, context: clientContext}})
	node.transport = &kvTransport{Transport: kvclient.NewNetworkTransport(node.meta), client: node, connections: map[*listener]*kvConnection{}}
	node.kv = kvclient.NewWithMeta(node.process, node.transport, node.meta)
	node.closeClients = closeClients
	return node
}

func (world *world) addMachines(role string, count int, runRole func(index int, node *nodeProcess)) (added []*machine) {
	for index := range count {
		added = append(added, &machine{world: world, name: fmt.Sprint(role, ":", index+1), runRole: func(node *nodeProcess) { runRole(index, node) }})
		added[index].startIfAllowed()
	}
	world.machines = append(world.machines, added...)
	return slices.Clip(added)
}

func (machine *machine) startIfAllowed() {
	if machine.current != nil || machine.downCount > 0 {
		return
	}
	node := machine.world.newNodeProcess(machine.name)
	machine.current = node
	node.Go(func() {
		node.logger.Debug("process starts")
		machine.runRole(node)
		if machine.current == node {
			machine.killProcess()
			machine.startIfAllowed()
		}
	})
}

// holdDown keeps the next process from starting until release is called.
func (machine *machine) holdDown() (release func()) {
	machine.downCount++
	return func() {
		machine.downCount--
		machine.startIfAllowed()
	}
}

// killProcess requires a current process.
func (machine *machine) killProcess() {
	node := machine.current
	node.logger.Debug("process ends")
	if opened := machine.world.listeners[machine.name]; opened.isOpen() {
		opened.resetCalls()
	}
	node.isCrashed, machine.current = true, nil
	node.stop()
	node.closeClients()
}

func (world *world) runWorker(index int, node *nodeProcess) {
	config := world.config
	node.metadata.onCommit = func(ctx context.Context) {
		if world.activeClientCount > 0 && !node.isCrashed && world.drawFault(config.CommitFaultProbability) {
			world.injectFault(world.workers[index])
			// A pause takes effect only where the process blocks.
			_ = node.sleep(ctx, 0)
		}
	}
	forwardingMode := worker.ForwardNever
	if strings.HasSuffix(node.name, "2") {
		forwardingMode = worker.ForwardAlways
	}
	jobs.RunNode(node.context, jobs.NodeConfig{
		Runtime: node.process, Metadata: node.metadata, KV: node.kv, Cluster: workerCluster{node.meta, world}, Stores: briefStoreLister{node.meta, world}, ForwardingMode: forwardingMode,
		Logger: node.logger, Kinds: jobs.MakeKinds(config.Sizing), LeaseTTL: leaseTTL,
		Registration: &pb.WorkerRegistration{Name: node.name, SlotCount: config.SlotCount, SlotBytes: config.SlotBytes, Host: fmt.Sprint("store-", index+1)},
	})
}

// workerCluster implements owner.Cluster.
type workerCluster struct {
	*metaclient.Client
	world *world
}

// assignHosts applies Config.HasSharedHosts. Only the placement of work and files uses the addresses of this list.
func (world *world) assignHosts(stores []*pb.StoreStatus) (assigned []*pb.StoreStatus) {
	if !world.config.HasSharedHosts {
		return stores
	}
	for _, status := range stores {
		status = status.CloneVT()
		status.Store.Address, assigned = strings.Replace(status.Store.Address, ":", "-", 1)+":1", append(assigned, status)
	}
	return assigned
}

func (cluster workerCluster) ListStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	response, err := cluster.Client.ListStores(ctx)
	return cluster.world.assignHosts(response.GetStores()), err
}

// briefStoreLister implements worker.StoreLister.
type briefStoreLister struct {
	meta  *metaclient.Client
	world *world
}

func (lister briefStoreLister) ListStores(ctx context.Context) ([]*pb.StoreStatus, error) {
	stores, err := lister.meta.ListStoresBriefly(ctx)
	return lister.world.assignHosts(stores), err
}
