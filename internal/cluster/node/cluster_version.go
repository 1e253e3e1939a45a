package node

import (
	"context"
	"path/filepath"

	"rangefill/internal/cluster/clusterversion"
	"rangefill/internal/platform/concurrency"
)

func (environment *Environment) followClusterVersion(ctx context.Context) {
	// Gateways and workers must bind their client to meta's history before its first call.
	if role := environment.Config.Role; environment.restoredVersion == 0 || role == RoleGateway || role == RoleWorker {
		if !environment.waitUntilReady(ctx) {
			return
		}
	}
	clusterversion.Follower{
		Runtime: concurrency.System, Store: environment.Meta.KV, Gate: environment.Meta.Gate,
		NodeName: environment.Config.Name, AdoptVersion: environment.adoptVersion,
	}.Run(ctx)
}

// adoptVersion keeps binaries that lack version out of the data directory and off the node's connections.
func (environment *Environment) adoptVersion(ctx context.Context, version clusterversion.Version) error {
	if version <= environment.restoredVersion {
		return nil
	}
	// An adoption cannot be undone, and a store whose --join leads to another cluster never becomes ready.
	if !environment.waitUntilReady(ctx) {
		return ctx.Err()
	}
	if environment.Config.DataDirectory != "" {
		path := filepath.Join(environment.Config.DataDirectory, stampFileName)
		existing, err := readStamp(path)
		if err == nil && existing.AdoptedVersion < version {
			existing.FormatVersion, existing.AdoptedVersion = max(existing.FormatVersion, version), version
			err = writeStamp(path, existing)
		}
		if err != nil {
			return err
		}
	}
	return environment.Credentials.RefuseProtocolsBelow(getProtocolVersion(version))
}

// restoreAdoptedVersion applies an adoption by an earlier process, before this one has a connection.
func (environment *Environment) restoreAdoptedVersion() error {
	existing, err := readStamp(filepath.Join(environment.Config.DataDirectory, stampFileName))
	if err != nil || existing.AdoptedVersion == 0 {
		return err
	}
	environment.restoredVersion = existing.AdoptedVersion
	return environment.Credentials.RefuseProtocolsBelow(getProtocolVersion(existing.AdoptedVersion))
}

// getProtocolVersion returns the rpc.ProtocolVersion of the release that introduced version.
func getProtocolVersion(version clusterversion.Version) int {
	return int(version) - 1
}
