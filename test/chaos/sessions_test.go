package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/test/history"
)

const (
	applicationUser               = "application"
	tableAccessDeniedErrorNumber  = 1142
	namedLockFaultCount           = 20
	namedLockClientCount          = 6
	namedLockLongHoldDuration     = 2 * defaultLeaseTTL
	namedLockLongHoldReciprocal   = 40
	namedLockHolderCheckStatement = "SELECT IS_USED_LOCK('migration') = CONNECTION_ID()"
)

// createApplicationUser creates an account whose statements, unlike root's, need the gateway's account lease.
func (cluster *testCluster) createApplicationUser() {
	cluster.executeAll(cluster.openSession(0, false),
		fmt.Sprintf("CREATE USER %s IDENTIFIED BY '%s'", applicationUser, cluster.gateways.Password), "GRANT SELECT, UPDATE ON shop.* TO "+applicationUser)
}

// The gateway cannot learn of the revocation before the statement arrives.
func TestRevocationHoldsOnIsolatedGateway(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 1, leaseTTL: time.Minute})
	cluster.createApplicationUser()
	gateway, rootSession := cluster.controllers["gateway-2"], cluster.openSession(0, false)
	config := history.MakeSessionConfig(cluster.gateways.Addresses[1], cluster.gateways.Password, false)
	config.User = applicationUser
	const update = "UPDATE shop.orders SET customer_id = customer_id + 1 WHERE id = 1"
	for name, isolate := range map[string]func() func(){
		"pause": gateway.pause,
		"partition": func() func() {
			return partitionNetwork([]*nodeController{gateway}, cluster.getControllers(node.RoleMeta))
		},
	} {
		ctx := cluster.makeStepContext()
		session, err := history.OpenConfiguredSession(ctx, config)
		require.NoError(t, err)
		context.AfterFunc(cluster.ctx, session.Close)
		for range 5 {
			cluster.executeAll(rootSession, "GRANT UPDATE ON shop.* TO "+applicationUser)
			cluster.waitUntil("the grant takes effect", func(context.Context) error {
				_, err := session.Execute(ctx, update)
				return err
			})
			heal := isolate()
			cluster.executeAll(rootSession, "REVOKE UPDATE ON shop.* FROM "+applicationUser)
			cluster.background.Go(func() {
				cluster.sleep(time.Second)
				heal()
			})
			_, err = session.Execute(ctx, update)
			require.EqualValues(t, tableAccessDeniedErrorNumber, history.GetErrorNumber(err), "fault=%s error=%v", name, err)
		}
	}
}

// holdInterval lasts from the response of GET_LOCK until the client sent the last statement that confirmed the lock.
type holdInterval struct{ startTime, endTime time.Time }

// TestNamedLockUnderFaults checks that no two sessions are told that they hold one name at the same time.
func TestNamedLockUnderFaults(t *testing.T) {
	requireFullRun(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		cluster := startCluster(t, clusterOptions{storeCount: 4, rowCount: 1000, rangeCount: 1, seed: seed})
		ctx, cancel := context.WithCancel(cluster.ctx)
		defer cancel()
		intervalsByClient := make([][]holdInterval, namedLockClientCount)
		var clients sync.WaitGroup
		for index := range intervalsByClient {
			random := rand.New(rand.NewPCG(seed, uint64(index)))
			clients.Go(func() {
				for ctx.Err() == nil {
					_ = cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
						duration := drawDuration(random, 0, 100*time.Millisecond)
						if random.IntN(namedLockLongHoldReciprocal) == 0 {
							duration = namedLockLongHoldDuration
						}
						interval, err := cluster.holdNamedLock(ctx, session, duration)
						if !interval.endTime.IsZero() {
							intervalsByClient[index] = append(intervalsByClient[index], interval)
						}
						return err
					})
				}
			})
		}
		cluster.runGatewayAndMetaFaults(rand.New(rand.NewPCG(seed, namedLockClientCount)))
		cancel()
		clients.Wait()
		ctx = cluster.makeStepContext()
		require.NoError(t, cluster.gateways.RunUntilSuccess(ctx, func(session *history.Session) error {
			_, err := cluster.holdNamedLock(ctx, session, 0)
			return err
		}), "the lock outlasts its connection")

		intervals := slices.Concat(intervalsByClient...)
		slices.SortFunc(intervals, func(left, right holdInterval) int { return left.startTime.Compare(right.startTime) })
		t.Logf("hold_count=%d", len(intervals))
		require.Greater(t, len(intervals), 1)
		for index, next := range intervals[1:] {
			require.True(t, intervals[index].endTime.Before(next.startTime), "two sessions held the lock at %s", next.startTime)
		}
	})
}

// runGatewayAndMetaFaults returns once all its overlapping faults have healed.
func (cluster *testCluster) runGatewayAndMetaFaults(random *rand.Rand) {
	schedule := slices.DeleteFunc(drawSchedule(random, 10*namedLockFaultCount), func(fault scheduledFault) bool {
		return fault.role != node.RoleGateway && fault.role != node.RoleMeta
	})
	var running sync.WaitGroup
	for _, fault := range schedule[:min(len(schedule), namedLockFaultCount)] {
		if cluster.sleep(drawDuration(random, 0, 5*time.Second)) {
			running.Go(func() { cluster.runFault(fault) })
		}
	}
	running.Wait()
}

// holdNamedLock also returns the interval after an error. Its endTime is zero without a confirmation.
func (cluster *testCluster) holdNamedLock(ctx context.Context, session *history.Session, duration time.Duration) (interval holdInterval, _ error) {
	lines, err := session.QueryLines(ctx, "SELECT GET_LOCK('migration', 10)")
	if err != nil {
		return interval, err
	}
	if lines[0] != "1" {
		return interval, fmt.Errorf("GET_LOCK returned %s", lines[0])
	}
	interval.startTime = time.Now()
	for statement := namedLockHolderCheckStatement; statement == namedLockHolderCheckStatement; cluster.sleep(pollInterval) {
		sendTime := time.Now()
		if sendTime.Sub(interval.startTime) >= duration {
			statement = "SELECT RELEASE_LOCK('migration')"
		}
		if lines, err = session.QueryLines(ctx, statement); err != nil {
			return interval, err
		}
		if lines[0] != "1" {
			cluster.t.Errorf("an open connection has lost its lock: %s returned %s at %s", statement, lines[0], time.Now())
			break
		}
		interval.endTime = sendTime
	}
	return interval, nil
}
