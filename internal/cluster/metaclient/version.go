package metaclient

import (
	"context"

	"rangefill/internal/cluster/clusterversion"
)

// LoadVersion advances Gate to the cluster's active version.
func (client *Client) LoadVersion(ctx context.Context) error {
	version, err := clusterversion.ReadVersion(ctx, client.KV)
	if err == nil {
		client.Gate.AdvanceVersion(version)
	}
	return err
}

// RequireFeature is Gate.RequireFeature, but asks meta before it refuses, since Gate may lag.
func (client *Client) RequireFeature(ctx context.Context, feature clusterversion.Feature) error {
	if !client.Gate.IsEnabled(feature) {
		if err := client.LoadVersion(ctx); err != nil {
			return err
		}
	}
	return client.Gate.RequireFeature(feature)
}
