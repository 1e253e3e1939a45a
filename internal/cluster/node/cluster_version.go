package node

import (
	"context"
	"path/filepath"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
)

// followClusterVersion waits until the node is ready, because adoption cannot be undone, and a store
// whose --join leads to another cluster never becomes ready.
func (environment *Environment) followClusterVersion(ctx context.Context) {
	select {
	case <-environment.ready:
		clusterversion.Follower{
			Runtime: concurrency.System, Store: environment.Meta.KV, Gate: environment.Meta.Gate,
			NodeName: environment.Config.Name, AdoptVersion: environment.adoptVersion,
		}.Run(ctx)
	case <-ctx.Done():
	}
}

// adoptVersion keeps binaries of the previous release out of the data directory and off the node's connections.
func (environment *Environment) adoptVersion() error {
	if environment.Config.DataDirectory != "" {
		path := filepath.Join(environment.Config.DataDirectory, stampFileName)
		existing, err := readStamp(path)
		if err == nil && existing.AdoptedVersion < clusterversion.Current {
			existing.FormatVersion, existing.AdoptedVersion = clusterversion.Current, clusterversion.Current
			err = writeStamp(path, existing)
		}
		if err != nil {
			return err
		}
	}
	return environment.Credentials.RefusePreviousProtocol()
}

// restoreAdoptedVersion applies an adoption by an earlier process, before this one has a connection.
func (environment *Environment) restoreAdoptedVersion() error {
	existing, err := readStamp(filepath.Join(environment.Config.DataDirectory, stampFileName))
	if err != nil || existing.AdoptedVersion < clusterversion.Current {
		return err
	}
	return environment.Credentials.RefusePreviousProtocol()
}
