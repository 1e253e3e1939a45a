package main

import (
	"context"
	"net/http"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
	"rangefill/internal/gateway"
	"rangefill/internal/gateway/statementstats"
	"rangefill/internal/operator/admin"
	"rangefill/internal/operator/dashboard"
)

func newGatewayCommand() *cobra.Command {
	var options gateway.Options
	command := makeNodeCommand(&cobra.Command{
		Use:   "gateway",
		Short: "Run a gateway: SQL over the MySQL protocol, and the dashboard",
		Long:  "Run a gateway. It keeps no durable state. The password of root is in root.password in --certs-dir.",
		Example: `  rangefill gateway --certs-dir /etc/rangefill/certs \
    --listen 10.0.0.9:3306 --join 10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400`,
	}, "127.0.0.1:3306", func(ctx context.Context, environment *node.Environment) error {
		client := admin.NewClient(environment.Meta, environment.Config.JoinAddresses, environment.Config.CertsDirectory)
		page := dashboard.New(client, &http.Client{Transport: &http.Transport{TLSClientConfig: environment.Credentials.MakeTLSConfig()}})
		page.RegisterHandlers(environment.Mux)
		page.RegisterStatementHandlers(environment.Mux, statementstats.NewCollector(environment.Meta.KV, environment.Credentials))
		go page.Run(ctx, environment.HTTPAddress)
		return gateway.Run(ctx, environment, options)
	})
	command.Flags().BoolVar(&options.RequiresTLS, "require-tls", false, "refuse SQL connections without TLS")
	addByteSizeFlag(command, &options.MaxHeapBytes, "max-heap-bytes", "live memory above which large statements fail; the process may take twice as much (default: 40% of the available memory, at most 4GiB)")
	command.Flags().IntVar(&options.MaxConnectionCount, "max-connections", 0, "SQL connections above which new ones are refused (default: one per 384KiB of --max-heap-bytes, at most 10000)")
	return command
}
