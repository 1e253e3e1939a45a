package node

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"os"
	"regexp"
	"runtime/debug"
	"strings"
	"time"
)

// Role is the job of a node process.
type Role string

// The four roles.
const (
	RoleMeta    Role = "meta"
	RoleStore   Role = "store"
	RoleWorker  Role = "worker"
	RoleGateway Role = "gateway"
)

// Roles lists the roles in the order in which they depend on each other.
var Roles = []Role{RoleMeta, RoleStore, RoleWorker, RoleGateway}

// DefaultLeaseTTL is the default of Config.LeaseTTL.
const DefaultLeaseTTL = 10 * time.Second

// Config holds the settings that all roles share.
type Config struct {
	Role Role
	// Name is unique in the cluster and stable across restarts. Start generates one if it is empty.
	Name string
	Zone string
	// DataDirectory may be empty for a worker or a gateway. The role owns everything in it except
	// the files node.lock and node.json.
	DataDirectory string
	// SyncRecordDirectory, on a second device that is never restored, lets a store or meta node restart after a power loss without waiting for all peers.
	// It is empty by default, since it adds a serial sync to each write. Set it where a site can lose power (journal/restart-proofs.md).
	SyncRecordDirectory string
	// ListenAddress is the SQL address of a gateway and the gRPC address of the other roles. Start
	// replaces port 0 with a free port.
	ListenAddress string
	// AdvertiseAddress is ListenAddress as other machines reach it. Empty = ListenAddress.
	AdvertiseAddress string
	// HTTPListenAddress defaults to a free port on the host of ListenAddress.
	HTTPListenAddress string
	// JoinAddresses are the advertised addresses of the meta nodes.
	JoinAddresses  []string
	CertsDirectory string
	// LeaseTTL is the lifetime of claims, the owner's election and schema leases.
	LeaseTTL time.Duration
	LogLevel slog.Level
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,99}$`)

// applyDefaults fills in the empty fields, except Name, and validates the result.
func (config *Config) applyDefaults() error {
	if config.LeaseTTL == 0 {
		config.LeaseTTL = DefaultLeaseTTL
	}
	if config.Name != "" && !namePattern.MatchString(config.Name) {
		return fmt.Errorf("--name=%q must be at most 100 letters, digits, '.', '_' or '-'", config.Name)
	}
	listenHost, _, err := net.SplitHostPort(config.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen=%q must be HOST:PORT: %w", config.ListenAddress, err)
	}
	if config.AdvertiseAddress == "" {
		config.AdvertiseAddress = config.ListenAddress
	}
	advertiseHost, _, err := net.SplitHostPort(config.AdvertiseAddress)
	if err != nil {
		return fmt.Errorf("--advertise=%q must be HOST:PORT: %w", config.AdvertiseAddress, err)
	}
	if isWildcardHost(advertiseHost) {
		return fmt.Errorf("address %q names no host; set --advertise to the HOST:PORT at which other machines reach this node", config.AdvertiseAddress)
	}
	if config.HTTPListenAddress == "" {
		config.HTTPListenAddress = net.JoinHostPort(listenHost, "0")
	}
	if len(config.JoinAddresses) == 0 {
		return fmt.Errorf("--join is required: the advertised addresses of the meta nodes")
	}
	return nil
}

// chooseListenPort replaces port 0 in the listen and advertise addresses.
func (config *Config) chooseListenPort() error {
	if !strings.HasSuffix(config.ListenAddress, ":0") {
		return nil
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen=%q: %w", config.ListenAddress, err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	for _, address := range []*string{&config.ListenAddress, &config.AdvertiseAddress} {
		if host, hasZeroPort := strings.CutSuffix(*address, ":0"); hasZeroPort {
			*address = host + ":" + port
		}
	}
	return listener.Close()
}

func isWildcardHost(host string) bool {
	return host == "" || net.ParseIP(host).IsUnspecified()
}

// generateName derives a name from the advertised address, so that a node with an empty disk keeps it.
func (config *Config) generateName() string {
	host, suffix, _ := net.SplitHostPort(config.AdvertiseAddress)
	if suffix == "0" {
		suffix = strings.ToLower(rand.Text()[:6])
		if hostname, err := os.Hostname(); err == nil {
			host = hostname
		}
	}
	return fmt.Sprintf("%s-%s-%s", config.Role, strings.ReplaceAll(host, ":", "."), suffix)
}

// version is set by the linker in `make build`.
var version string

// GetVersion returns the version of this binary.
func GetVersion() string {
	if version != "" {
		return version
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
