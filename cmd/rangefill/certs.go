package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"rangefill/internal/cluster/node"
)

func newCertsCommand() *cobra.Command {
	var certsDirectory string
	create := &cobra.Command{
		Use:   "create --certs-dir DIR",
		Short: "Create the certificates and the root password of a new cluster",
		Long: `Create the certificates and the SQL root password of a new cluster.

Every node and every operator needs a copy of the directory. It grants full access to the cluster;
applications need only a SQL password.`,
		Example: "  rangefill certs create --certs-dir certs",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := node.CreateCredentials(certsDirectory); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Created certificates and %s in %s. Copy the directory to every machine of the cluster.\n", node.RootPasswordFileName, certsDirectory)
			return err
		},
	}
	create.Flags().StringVar(&certsDirectory, "certs-dir", "", "directory to create")
	requireFlags(create, "certs-dir")
	return newParentCommand("certs", "Manage certificates", create)
}
