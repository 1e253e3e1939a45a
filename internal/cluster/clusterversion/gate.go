// Package clusterversion decides which commands, descriptor fields and file formats a node may create.
//
// Invariants:
//   - The cluster version never decreases.
//   - A version becomes active only after every registered node has adopted it: the node's data directory
//     and its connections then refuse older binaries.
//   - A Gate never reports a version above both Oldest and the cluster's, but it may lag behind the cluster's.
//   - A gate guards only the creation of data: a proposal, a request, a record or a file. Reading and applying
//     never consult it, so replicas whose gates differ still reach the same state.
package clusterversion

import (
	"fmt"
	"sync/atomic"
)

// Version numbers the formats and protocols that all nodes of a cluster understand.
type Version uint32

const (
	// Oldest is the version of the only earlier release whose nodes can run beside this binary's. Its features are always enabled.
	// A cluster with a lower stored version is upgraded with a full stop, and keeps that stored version until it is finalized.
	Oldest Version = 7
	// implicit is the stored version of a cluster that has no record of one.
	implicit Version = 5
	// Current is the newest version that this binary understands. A new cluster starts with it.
	Current Version = 8
)

// Feature is something that nodes of an earlier version would reject or misread.
type Feature struct {
	// Name is what an error message calls the feature.
	Name string
	// MinVersion is the first cluster version that has the feature.
	MinVersion Version
}

// Gate holds the newest cluster version that a process has learned. It is safe for concurrent use.
type Gate struct {
	version atomic.Uint32
}

// NewGate returns a gate that reports version until it is advanced.
func NewGate(version Version) *Gate {
	gate := &Gate{}
	gate.version.Store(uint32(version))
	return gate
}

// GetVersion returns the newest version that the gate has learned.
func (gate *Gate) GetVersion() Version {
	return Version(gate.version.Load())
}

// AdvanceVersion raises the gate to version. It ignores a lower one.
func (gate *Gate) AdvanceVersion(version Version) {
	for {
		known := gate.version.Load()
		if uint32(version) <= known || gate.version.CompareAndSwap(known, uint32(version)) {
			return
		}
	}
}

// IsEnabled reports whether every node of the cluster understands feature.
func (gate *Gate) IsEnabled(feature Feature) bool {
	return gate.GetVersion() >= feature.MinVersion
}

// RequireFeature returns a DisabledFeatureError unless feature is enabled.
func (gate *Gate) RequireFeature(feature Feature) error {
	if version := gate.GetVersion(); version < feature.MinVersion {
		return DisabledFeatureError{Feature: feature, ClusterVersion: version}
	}
	return nil
}

// DisabledFeatureError is not retryable: the feature is refused until an operator finalizes the upgrade.
type DisabledFeatureError struct {
	Feature        Feature
	ClusterVersion Version
}

func (err DisabledFeatureError) Error() string {
	return fmt.Sprintf("%s requires cluster version %d, but cluster_version=%d; upgrade every node, then run `rangefill cluster finalize-upgrade`",
		err.Feature.Name, err.Feature.MinVersion, err.ClusterVersion)
}
