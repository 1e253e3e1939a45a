package node

import "time"

// Role is the job of a node process.
type Role string

// The four roles.
const (
	RoleMeta    Role = "meta"
	RoleStore   Role = "store"
	RoleWorker  Role = "worker"
	RoleGateway Role = "gateway"
)

// Config holds the settings that all roles share.
type Config struct {
	Role Role
	// Name is unique in the cluster and stable across restarts.
	Name          string
	Zone          string
	DataDirectory string
	// ListenAddress is the gRPC address of a meta or store node, and the SQL address of a gateway.
	ListenAddress     string
	AdvertiseAddress  string
	HTTPListenAddress string
	// JoinAddresses are the advertised addresses of the meta nodes.
	JoinAddresses  []string
	CertsDirectory string
	// LeaseTTL is the lifetime of claims, the owner's election and schema leases.
	LeaseTTL time.Duration
}
