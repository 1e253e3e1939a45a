package timestamp

// The oracle replaces the generation when it starts, and whenever a meta node restarts, returns, joins or leaves:
//
//  1. It learns the issuers' process ids.
//  2. It records the generation in etcd. That shows that no later oracle had started while those processes ran.
//  3. It seals the earlier generations, and learns a bound on their timestamps.
//  4. It assigns the generation to those processes, from that bound on.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/platform/faults"
	"rangefill/internal/rpc/pb"
)

// sealTimeout ends the wait for a process that has died since step 1.
const sealTimeout = 5 * time.Second

var errGenerationOutdated = errors.New("the meta nodes' processes have changed")

// generation is the state of one pb.TimestampGeneration that the oracle has recorded.
type generation struct {
	*pb.TimestampGeneration
	number uint64
	// processIDs lacks the addresses that did not answer before the record was written.
	processIDs map[string]uint64
	// readings are from step 3.
	readings issuerReadings
}

// readGenerations sets oracle.generations, which stays nil in a cluster whose leaders have granted by themselves so far.
func (oracle *Oracle) readGenerations(ctx context.Context) error {
	entry, err := oracle.config.Store.Get(ctx, metakv.TimestampGenerationsKey)
	if err != nil || !entry.Exists() {
		return err
	}
	oracle.generations = &pb.TimestampGenerations{}
	if err := oracle.generations.UnmarshalVT(entry.Value); err != nil {
		return fmt.Errorf("decode key=%q: %w", entry.Key, err)
	}
	if oracle.generations.RecoveryCount != oracle.config.RecoveryCount {
		oracle.generations.Generations = nil
	}
	oracle.hasIssuers.Store(true)
	return nil
}

func (oracle *Oracle) listIssuerAddresses() []string {
	return metaclient.SelectIssuerAddresses(oracle.config.ListVoterAddresses())
}

// runGenerations returns when ctx ends or another oracle has started.
func (oracle *Oracle) runGenerations(ctx context.Context) error {
	for !oracle.HasIssuers() && !oracle.config.AreIssuersEnabled() {
		if err := concurrency.SleepUntilTick(ctx, oracle.config.Runtime, featurePollInterval); err != nil {
			return err
		}
	}
	for {
		current, err := oracle.startGeneration(ctx)
		if err == nil {
			err = oracle.maintainGeneration(ctx, current)
		}
		if !errors.Is(err, errGenerationOutdated) {
			return err
		}
	}
}

// startGeneration performs steps 1 to 3.
func (oracle *Oracle) startGeneration(ctx context.Context) (*generation, error) {
	earlier := oracle.generations.GetGenerations()
	next := &generation{TimestampGeneration: &pb.TimestampGeneration{Id: oracle.config.Runtime.Uint64() | 1, Addresses: oracle.listIssuerAddresses()}}
	addresses := listAddresses(append(slices.Clip(earlier), next.TimestampGeneration))
	hasQuorums := func(readings issuerReadings) bool {
		return readings.canSeal(earlier) && !readings.lacksMajority(next.TimestampGeneration)
	}
	readings, err := oracle.collectReadings(ctx, addresses, 0, hasQuorums, func(issuerReadings) bool { return false })
	if err != nil {
		return nil, err
	}
	next.number = oracle.generations.GetLastNumber() + 1
	for address, reading := range readings {
		oracle.processIDs[address] = reading.ProcessId
		// Only an issuer from another history of etcd has a higher number than the record.
		next.number = max(next.number, reading.GenerationNumber+1, oracle.highestNumber+1)
	}
	next.processIDs = maps.Clone(oracle.processIDs)
	if err := oracle.writeGenerations(ctx, next.number, append(slices.Clip(earlier), next.TimestampGeneration)); err != nil {
		return nil, err
	}
	// A returned timestamp has been passed by a member of every majority, which is only half of an even number of issuers.
	knowsBound := func(readings issuerReadings) bool {
		return len(earlier) > 0 && !slices.ContainsFunc(earlier, readings.selectWitnesses(earlier).lacksMajority)
	}
	if next.readings, err = oracle.collectReadings(ctx, addresses, next.number, hasQuorums, knowsBound); err != nil {
		// No issuer has received next, so the following record can omit it.
		oracle.generations.Generations = earlier
		return nil, err
	}
	oracle.mutex.Lock()
	defer oracle.mutex.Unlock()
	oracle.hasIssuers.Store(true)
	if knowsBound(next.readings) || faults.IsDisabled(faults.RestartedIssuerBound) {
		for _, reading := range next.readings.selectWitnesses(earlier) {
			oracle.minTimestamp = max(oracle.minTimestamp, reading.NextTimestamp)
		}
	} else {
		oracle.skipTo(oracle.assignedMark)
	}
	return next, nil
}

func (oracle *Oracle) writeGenerations(ctx context.Context, lastNumber uint64, generations []*pb.TimestampGeneration) error {
	oracle.generations = &pb.TimestampGenerations{LastNumber: lastNumber, RecoveryCount: oracle.config.RecoveryCount, Generations: generations}
	encoded, _ := oracle.generations.MarshalVT() // The message always encodes.
	if err := oracle.commitOperations(ctx, metakv.Put(metakv.TimestampGenerationsKey, encoded)); err != nil {
		return fmt.Errorf("record the timestamp generation number=%d: %w", lastNumber, err)
	}
	return nil
}

func listAddresses(generations []*pb.TimestampGeneration) (addresses []string) {
	for _, listed := range generations {
		addresses = append(addresses, listed.Addresses...)
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}
