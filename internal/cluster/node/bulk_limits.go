package node

import (
	"context"
	"strings"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/platform/bulklimit"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc"
)

// StartBulkLimits returns the process's limits of bulk work, which follow the cluster's settings until ctx ends.
func (environment *Environment) StartBulkLimits(ctx context.Context) *bulklimit.Limits {
	dataDirectory := ""
	if environment.Config.Role == RoleStore {
		dataDirectory = environment.Config.DataDirectory
	}
	machine, err := bulklimit.OpenMachine(rpc.FindLinkName(environment.Config.AdvertiseAddress), dataDirectory)
	if err != nil {
		environment.Logger.Info("bulk work ignores the other nodes on this machine", "error", err)
	}
	limits, valuesByName := bulklimit.New(machine), map[string]string{}
	environment.Meta.Pool.LimitBulkConnections(limits.Link)
	settings := metakv.NewMirror(concurrency.System, environment.Meta.KV, metakv.SettingPrefix+bulklimit.SettingPrefix, func(changes []metakv.Entry) {
		for _, change := range changes {
			valuesByName[strings.TrimPrefix(change.Key, metakv.SettingPrefix)] = string(change.Value)
		}
		limits.SetSettings(bulklimit.ParseSettings(valuesByName))
	})
	go func() {
		if environment.waitUntilReady(ctx) {
			settings.Run(ctx)
		}
	}()
	return limits
}
