package member

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"rangefill/internal/cluster/metakv"
	"rangefill/internal/rpc"
)

const (
	clusterToken = "rangefill"
	// A follower campaigns after 1 to 2 s without a heartbeat.
	tickMilliseconds  = 100
	electionTickCount = 10
	historyRetention  = 5 * time.Minute
	maxLearnerCount   = 3
)

func (member *Member) getEtcdDirectory() string {
	return filepath.Join(member.config.Directory, "etcd")
}

// makeEtcdConfig returns etcd's configuration. etcd reads initialMembers only if it has no log.
func (member *Member) makeEtcdConfig(initialMembers []memberAddress, isNewCluster bool) config.ServerConfig {
	defaults := embed.NewConfig()
	initialURLs := types.URLsMap{}
	for _, peer := range initialMembers {
		initialURLs[cmp.Or(peer.Name, peer.Address)] = makeURLs(peer.Address)
	}
	certificateDirectory := member.config.Credentials.Directory
	return config.ServerConfig{
		Name:                member.config.Name,
		DataDir:             member.getEtcdDirectory(),
		ClientURLs:          makeURLs(member.config.AdvertiseAddress),
		PeerURLs:            makeURLs(member.config.AdvertiseAddress),
		InitialPeerURLsMap:  initialURLs,
		InitialClusterToken: clusterToken,
		NewCluster:          isNewCluster,
		ForceNewCluster:     member.identity.getIdentity().IsSoleSurvivor,
		Logger:              newEtcdLogger(member.config.Logger),
		PeerTLSInfo: transport.TLSInfo{
			CertFile:      filepath.Join(certificateDirectory, rpc.CertificateFileName),
			KeyFile:       filepath.Join(certificateDirectory, rpc.KeyFileName),
			TrustedCAFile: filepath.Join(certificateDirectory, rpc.AuthorityFileName),
			ServerName:    rpc.ServerName,
		},

		TickMs:                     tickMilliseconds,
		ElectionTicks:              electionTickCount,
		InitialElectionTickAdvance: true,
		PreVote:                    true,
		MaxLearners:                maxLearnerCount,
		// etcd's check refuses a learner unless all members were connected for 5 s, which is false
		// whenever one is being replaced. Admission and node removal make their own checks.
		StrictReconfigCheck: false,

		AutoCompactionMode:      embed.CompactorModePeriodic,
		AutoCompactionRetention: historyRetention,
		QuotaBackendBytes:       member.config.DatabaseMaxBytes,
		BackendFreelistType:     bbolt.FreelistMapType,
		MaxTxnOps:               metakv.MaxAtomicOperationCount,
		// The margin covers the encoding of the operations.
		MaxRequestBytes: metakv.MaxTransactionBytes + 1<<20,

		SnapshotCount:               defaults.SnapshotCount,
		SnapshotCatchUpEntries:      defaults.SnapshotCatchUpEntries,
		MaxSnapFiles:                defaults.MaxSnapFiles,
		MaxWALFiles:                 defaults.MaxWalFiles,
		MaxConcurrentStreams:        defaults.MaxConcurrentStreams,
		AuthToken:                   defaults.AuthToken,
		BcryptCost:                  defaults.BcryptCost,
		TokenTTL:                    defaults.AuthTokenTTL,
		DowngradeCheckTime:          defaults.DowngradeCheckTime,
		CompactHashCheckTime:        defaults.CompactHashCheckTime,
		WarningApplyDuration:        defaults.WarningApplyDuration,
		WarningUnaryRequestDuration: defaults.WarningUnaryRequestDuration,
		V2Deprecation:               defaults.V2DeprecationEffective(),
		ServerFeatureGate:           defaults.ServerFeatureGate,
		Metrics:                     defaults.Metrics,
	}
}

// newEtcdLogger logs etcd's errors, and at the debug level everything else too.
func newEtcdLogger(logger *slog.Logger) *zap.Logger {
	level := zapcore.ErrorLevel
	if logger.Enabled(context.Background(), slog.LevelDebug) {
		level = zapcore.InfoLevel
	}
	core := zapcore.NewCore(zapcore.NewConsoleEncoder(zap.NewDevelopmentEncoderConfig()), zapcore.Lock(os.Stderr), level)
	return zap.New(zapcore.NewSamplerWithOptions(core, 10*time.Second, 5, 0), zap.WithFatalHook(restartHook{zapcore.WriteThenFatal}), zap.WithPanicHook(restartHook{zapcore.WriteThenPanic})).Named("etcd")
}
