package node

import (
	"context"
	"path/filepath"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
)

func (environment *Environment) followClusterVersion(ctx context.Context) {
	// A first adoption waits until the node is ready: it cannot be undone, and a store whose --join leads to another
	// cluster never becomes ready. Gateways and workers must bind their client to meta's history before its first call.
	if role := environment.Config.Role; !environment.hasAdoptedBefore || role == RoleGateway || role == RoleWorker {
		select {
		case <-environment.ready:
		case <-ctx.Done():
			return
		}
	}
	clusterversion.Follower{
		Runtime: concurrency.System, Store: environment.Meta.KV, Gate: environment.Meta.Gate,
		NodeName: environment.Config.Name, AdoptVersion: environment.adoptVersion,
	}.Run(ctx)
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
	environment.hasAdoptedBefore = true
	return environment.Credentials.RefusePreviousProtocol()
}
