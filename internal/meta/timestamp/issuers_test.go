package timestamp

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/clockhistory"
	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/metakv/metakvtest"
	"rangefill/internal/encoding/keys"
	"rangefill/internal/platform/concurrency"
	"rangefill/internal/rpc/pb"
)

const (
	oneWayDelay = 400 * time.Microsecond
	// settlingDuration suffices for a new generation.
	settlingDuration = time.Second
)

var errNodeDown = errors.New("the node is down")

// testCluster has meta nodes with a wall clock each. A node is down while it has no issuer.
type testCluster struct {
	t             *testing.T
	store         *slowStore
	runtimes      map[string]*steppedRuntime
	hasIssuers    atomic.Bool
	recoveryCount atomic.Uint64
	oracle        *Oracle
	stopOracle    func()
	// lastTimestamp is the last result of getTimestamp.
	lastTimestamp uint64

	mutex   sync.Mutex
	voters  []string
	issuers map[string]*Issuer
}

func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &testCluster{
			t: t, store: &slowStore{Store: metakvtest.NewMemory(concurrency.System)}, runtimes: map[string]*steppedRuntime{},
			voters: []string{"a", "b", "c"}, issuers: map[string]*Issuer{}, stopOracle: func() {},
		}
		for _, address := range []string{"a", "b", "c", "d", "e"} {
			cluster.runtimes[address] = &steppedRuntime{Runtime: concurrency.System}
		}
		cluster.restartNodes("a", "b", "c")
		cluster.hasIssuers.Store(true)
		cluster.electLeader("a")
		time.Sleep(settlingDuration)
		test(t, cluster)
		cluster.stopOracle()
		time.Sleep(syncTimeout)
	})
}

func (cluster *testCluster) changeNodes(change func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	change()
}

func (cluster *testCluster) restartNodes(addresses ...string) {
	for _, address := range addresses {
		cluster.changeNodes(func() { cluster.issuers[address] = NewIssuer(cluster.runtimes[address], cluster.recoveryCount.Load) })
	}
}

func (cluster *testCluster) killNode(address string) {
	cluster.changeNodes(func() { delete(cluster.issuers, address) })
}

func (cluster *testCluster) listIssuers() (issuers map[string]*Issuer) {
	cluster.changeNodes(func() { issuers = maps.Clone(cluster.issuers) })
	return issuers
}

func (cluster *testCluster) electLeader(address string) {
	cluster.stopOracle()
	config := makeLeaderConfig(cluster.runtimes[address], cluster.store)
	config.AreIssuersEnabled, config.RecoveryCount = cluster.hasIssuers.Load, cluster.recoveryCount.Load()
	config.ListVoterAddresses = func() (voters []string) {
		cluster.changeNodes(func() { voters = cluster.voters })
		return voters
	}
	config.SyncIssuer = func(ctx context.Context, address string, request *pb.SyncIssuerRequest) (*pb.SyncIssuerResponse, error) {
		time.Sleep(oneWayDelay)
		defer time.Sleep(oneWayDelay)
		if issuer := cluster.listIssuers()[address]; issuer != nil {
			return issuer.SyncIssuer(ctx, request)
		}
		return nil, errNodeDown
	}
	ctx, cancel := context.WithCancel(cluster.t.Context())
	oracle, err := Start(ctx, config)
	require.NoError(cluster.t, err)
	cluster.oracle, cluster.stopOracle = oracle, cancel
	go func() { _ = oracle.Run(ctx) }()
}

// tryTimestamp takes no time, and returns 0 if the issuers have no result. Each result must exceed the previous one.
func (cluster *testCluster) tryTimestamp() (timestamp uint64) {
	var rounds metaclient.TimestampRounds
	batch, _ := rounds.AddCaller()
	batch.OnResult = func() { timestamp = batch.GetTimestamp(0) }
	issuers := cluster.listIssuers()
	for _, address := range slices.Sorted(maps.Keys(issuers)) {
		rounds.AddAddress(address)
	}
	for range 2 {
		responses := map[string]*pb.TimestampResponse{}
		rounds.Poll(0, func(address string, request *pb.TimestampRequest) {
			responses[address] = &pb.TimestampResponse{RequestId: request.RequestId}
			if err := issuers[address].Grant(request, responses[address]); err != nil {
				responses[address].Error = err.Error()
			}
		})
		for address, response := range responses {
			rounds.RecordResponse(0, address, response)
		}
	}
	if timestamp != 0 {
		require.Greater(cluster.t, timestamp, cluster.lastTimestamp)
		cluster.lastTimestamp = timestamp
	}
	return timestamp
}

func (cluster *testCluster) getPhysicalTime() time.Time {
	cluster.t.Helper()
	timestamp := cluster.tryTimestamp()
	require.NotZero(cluster.t, timestamp)
	return clockhistory.GetPrecisePhysicalTime(timestamp)
}

// measureLongestOutage asks for a timestamp every millisecond.
func (cluster *testCluster) measureLongestOutage(duration time.Duration) (longestOutage time.Duration) {
	for endTime, successTime := time.Now().Add(duration), time.Now(); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
		if longestOutage = max(longestOutage, time.Since(successTime)); cluster.tryTimestamp() != 0 {
			successTime = time.Now()
		}
	}
	return longestOutage
}

func TestLossOfTheLeaderNeitherStopsNorAdvancesTimestamps(t *testing.T) {
	for _, clockError := range []time.Duration{0, 24 * time.Hour, -24 * time.Hour} {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			cluster.runtimes["b"].offset.Store(int64(clockError))
			time.Sleep(settlingDuration)
			startTime, firstPhysicalTime := time.Now(), cluster.getPhysicalTime()
			cluster.stopOracle()
			cluster.killNode("a")
			require.Equal(t, time.Millisecond, cluster.measureLongestOutage(time.Second))
			cluster.electLeader("b")
			require.Less(t, cluster.measureLongestOutage(10*time.Second), 10*oneWayDelay)
			cluster.restartNodes("a")
			require.Less(t, cluster.measureLongestOutage(settlingDuration), 10*oneWayDelay)
			cluster.killNode("c")
			require.InEpsilon(t, time.Since(startTime), cluster.getPhysicalTime().Sub(firstPhysicalTime), 0.1, "clock_error=%s", clockError)
		})
	}
}

func TestFollowerWithWrongClockGrantsAtTheLeadersTime(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.runtimes["b"].offset.Store(int64(time.Hour))
		cluster.restartNodes("b")
		time.Sleep(settlingDuration)
		cluster.killNode("c")
		time.Sleep(time.Minute)
		require.WithinDuration(t, time.Now(), cluster.getPhysicalTime(), 2*oneWayDelay)
	})
}

func TestTimestampsRiseAcrossRestartsAndNewMembers(t *testing.T) {
	for name, changes := range map[string][]func(*testCluster){
		"two followers restart": {func(cluster *testCluster) { cluster.restartNodes("b", "c") }},
		"all restart with slow clocks": {func(cluster *testCluster) {
			for _, runtime := range cluster.runtimes {
				runtime.offset.Store(int64(-time.Hour))
			}
			cluster.restartNodes("a", "b", "c")
			cluster.electLeader("c")
		}},
		"the voters are replaced": {
			func(cluster *testCluster) { cluster.replaceVoters("a", "b", "c", "d") }, func(cluster *testCluster) { cluster.replaceVoters("a", "c", "d") },
			func(cluster *testCluster) { cluster.replaceVoters("a", "d") }, func(cluster *testCluster) { cluster.replaceVoters("a") },
			func(cluster *testCluster) { cluster.replaceVoters("a", "e") },
		},
		"a sole survivor": {func(cluster *testCluster) {
			cluster.stopOracle()
			cluster.recoveryCount.Add(1)
			cluster.replaceVoters("c")
			cluster.restartNodes("c")
			cluster.electLeader("c")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *testCluster) {
				for _, change := range changes {
					// The counters are far ahead of the clocks, so only a transferred bound keeps the order.
					for _, issuer := range cluster.listIssuers() {
						require.NoError(t, issuer.Grant(&pb.TimestampRequest{Count: uint32(keys.AddDuration(0, time.Second) / keys.TimestampStride)}, &pb.TimestampResponse{}))
					}
					cluster.getPhysicalTime()
					change(cluster)
					require.Less(t, cluster.measureLongestOutage(2*settlingDuration), 2*syncInterval)
				}
			})
		})
	}
}

func (cluster *testCluster) replaceVoters(addresses ...string) {
	for address := range cluster.runtimes {
		if !slices.Contains(addresses, address) {
			cluster.killNode(address)
		} else if cluster.listIssuers()[address] == nil {
			cluster.restartNodes(address)
		}
	}
	cluster.changeNodes(func() { cluster.voters = addresses })
}

func TestIssuersContinueAboveTheGrantsOfTheLeader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.stopOracle()
		cluster.store = &slowStore{Store: metakvtest.NewMemory(concurrency.System)}
		cluster.hasIssuers.Store(false)
		cluster.restartNodes("a", "b", "c")
		cluster.electLeader("a")
		count := uint32(keys.AddDuration(0, time.Second))
		cluster.lastTimestamp = grantTimestamps(t, cluster.oracle, count) + uint64(count) - 1
		require.Zero(t, cluster.tryTimestamp())
		cluster.hasIssuers.Store(true)
		require.Less(t, cluster.measureLongestOutage(settlingDuration), 2*featurePollInterval)
		_, err := cluster.oracle.Grant(t.Context(), 1)
		require.ErrorIs(t, err, errLeaderGrantsEnded)

		// The gate of a restarted node lags.
		cluster.hasIssuers.Store(false)
		cluster.electLeader("b")
		_, err = cluster.oracle.Grant(t.Context(), 1)
		require.ErrorIs(t, err, errLeaderGrantsEnded)
	})
}

func TestSkipHasReachedEveryMajorityWhenItReturns(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *testCluster) {
		cluster.lastTimestamp = keys.AddDuration(cluster.oracle.GetHighWaterMark(), time.Hour)
		require.NoError(t, cluster.oracle.SkipPast(t.Context(), cluster.lastTimestamp, 0, nil))
		cluster.killNode("a")
		require.Less(t, cluster.measureLongestOutage(100*time.Millisecond), 10*oneWayDelay)
	})
}

// This is TestHistorySeparatesTimestampsAtEveryWallTime for issuers that share a host's clock.
func TestHistorySeparatesTheIssuersTimestamps(t *testing.T) {
	for seed := range uint64(30) {
		runWithCluster(t, func(t *testing.T, cluster *testCluster) {
			random, runtime, addresses := rand.New(rand.NewPCG(seed, 0)), cluster.runtimes["a"], []string{"a", "b", "c"}
			// wallTime lies between the grants of earlier and later.
			type sample struct {
				wallTime       time.Time
				earlier, later uint64
			}
			var samples []sample
			addSamples := func(duration time.Duration) {
				for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Duration(random.IntN(40_000)) * time.Microsecond) {
					earlier := cluster.tryTimestamp()
					time.Sleep(maxAnchorError)
					wallTime := runtime.Now()
					time.Sleep(maxAnchorError)
					if later := cluster.tryTimestamp(); earlier != 0 && later != 0 {
						samples = append(samples, sample{wallTime, earlier, later})
					}
				}
			}
			hasStalls := seed%2 == 1
			for range 10 {
				switch kind := random.IntN(5); {
				case kind == 0:
					step := int64(random.IntN(3000)) * int64(time.Millisecond)
					for _, stepped := range cluster.runtimes {
						stepped.offset.Add(step)
					}
				case kind == 1:
					require.NoError(t, cluster.oracle.SkipPast(t.Context(), cluster.oracle.GetHighWaterMark(), 0, nil))
				case kind == 2 && hasStalls:
					cluster.store.delay.Store(int64(random.IntN(3000)) * int64(time.Millisecond))
					addSamples(time.Duration(random.IntN(8000)) * time.Millisecond)
					cluster.store.delay.Store(0)
				case kind == 3 && hasStalls:
					cluster.restartNodes(addresses[random.IntN(3)], addresses[random.IntN(3)])
					cluster.electLeader(addresses[random.IntN(3)])
				default:
					cluster.stopOracle()
					addSamples(time.Duration(random.IntN(500+int(seed%2)*3000)) * time.Millisecond)
					cluster.electLeader(addresses[random.IntN(3)])
				}
				addSamples(time.Duration(1000+random.IntN(3000)) * time.Millisecond)
			}
			time.Sleep(10 * time.Second)
			history, err := clockhistory.Read(t.Context(), cluster.store)
			require.NoError(t, err)
			require.Greater(t, len(samples), 300)
			for _, current := range samples {
				timestamp, err := history.GetTimestamp(current.wallTime)
				if err != nil {
					require.True(t, hasStalls, "seed=%d: %v", seed, err)
					continue
				}
				require.Less(t, current.earlier, timestamp, "seed=%d wall_time=%s", seed, current.wallTime)
				require.LessOrEqual(t, timestamp, current.later, "seed=%d wall_time=%s", seed, current.wallTime)
			}
		})
	}
}
