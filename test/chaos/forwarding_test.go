package chaos

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rangefill/internal/cluster/node"
	"rangefill/internal/platform/faults"
	"rangefill/test/history"
)

// increment is one statement that adds 1 to a counter. value is 0 if its outcome is unknown.
type increment struct {
	callTime, returnTime time.Time
	value                int
}

// counterLoad increments one row from several sessions of the first gateway.
type counterLoad struct {
	cluster           *testCluster
	rowID             int
	isStopped         atomic.Bool
	sessions          sync.WaitGroup
	acknowledgedCount atomic.Int64

	mutex      sync.Mutex
	increments []increment
}

const counterSessionCount = 24

func (cluster *testCluster) startCounterLoad(rowID int) *counterLoad {
	load := &counterLoad{cluster: cluster, rowID: rowID}
	cluster.executeAll(cluster.openSession(0, false), fmt.Sprintf("UPDATE shop.orders SET amount_cents = 0 WHERE id = %d", rowID))
	load.addSessions()
	cluster.t.Cleanup(func() { load.isStopped.Store(true) })
	return load
}

func (load *counterLoad) addSessions() {
	for sessionIndex := range counterSessionCount {
		load.sessions.Go(func() {
			for !load.isStopped.Load() && load.cluster.ctx.Err() == nil {
				load.runSession(sessionIndex%2 == 0)
			}
		})
	}
}

func (load *counterLoad) runSession(isPrepared bool) {
	cluster := load.cluster
	session, err := history.OpenSession(cluster.ctx, cluster.gateways.Addresses[0], cluster.gateways.Password, isPrepared)
	if err != nil {
		cluster.sleep(pollInterval)
		return
	}
	defer session.Close()
	for err == nil && !load.isStopped.Load() {
		current := increment{callTime: time.Now()}
		_, err = session.Execute(cluster.ctx, "UPDATE shop.orders SET amount_cents = LAST_INSERT_ID(amount_cents + 1), customer_id = amount_cents WHERE id = ?", load.rowID)
		current.returnTime = time.Now()
		if history.GetErrorNumber(err) != 0 {
			cluster.t.Errorf("an increment returned an SQL error: %v", err)
		}
		if err == nil {
			current.value = load.queryNumber(session, "SELECT LAST_INSERT_ID()")
			load.acknowledgedCount.Add(1)
		}
		load.mutex.Lock()
		load.increments = append(load.increments, current)
		load.mutex.Unlock()
	}
}

func (load *counterLoad) queryNumber(session *history.Session, query string) (number int) {
	lines, err := session.QueryLines(load.cluster.ctx, query)
	if err == nil {
		_, err = fmt.Sscan(lines[0], &number)
	}
	if err != nil && load.cluster.ctx.Err() == nil {
		load.cluster.t.Errorf("%s: %v", query, err)
	}
	return number
}

func (load *counterLoad) waitForProgress() {
	expectedCount := load.acknowledgedCount.Load() + 10*counterSessionCount
	load.cluster.waitUntil("increments succeed", func(context.Context) error {
		count := load.acknowledgedCount.Load()
		return expectTrue(count >= expectedCount, "acknowledged_count=%d, expected %d", count, expectedCount)
	})
}

// stopAndCheck requires a serial history in which each increment took effect at most once, and each
// acknowledged one exactly once, in real-time order.
func (load *counterLoad) stopAndCheck() (unknownCount int) {
	load.isStopped.Store(true)
	load.sessions.Wait()
	t := load.cluster.t
	acknowledged := slices.DeleteFunc(slices.Clone(load.increments), func(current increment) bool { return current.value == 0 })
	unknownCount = len(load.increments) - len(acknowledged)
	slices.SortFunc(acknowledged, func(left, right increment) int { return cmp.Compare(left.value, right.value) })
	var latestCallTime time.Time
	lastValue := 0
	for _, current := range acknowledged {
		require.Greater(t, current.value, lastValue, "two increments returned one value")
		require.False(t, current.returnTime.Before(latestCallTime), "value=%d was returned before a smaller one was requested", current.value)
		if lastValue = current.value; current.callTime.After(latestCallTime) {
			latestCallTime = current.callTime
		}
	}
	finalValue := load.queryNumber(load.cluster.openSession(0, false), fmt.Sprintf("SELECT amount_cents FROM shop.orders WHERE id = %d", load.rowID))
	t.Logf("row_id=%d acknowledged_count=%d unknown_count=%d final_value=%d", load.rowID, len(acknowledged), unknownCount, finalValue)
	require.GreaterOrEqual(t, finalValue, lastValue)
	require.LessOrEqual(t, finalValue, len(load.increments), "a statement took effect twice")
	return unknownCount
}

// startForwardedLoad returns the load on a row whose home is the second gateway.
func (cluster *testCluster) startForwardedLoad() *counterLoad {
	for rowID := 1; rowID <= 40; rowID++ {
		load := cluster.startCounterLoad(rowID)
		load.waitForProgress()
		if cluster.sumMetric(node.RoleGateway, "rangefill_gateway_forwards_total", "succeeded") > 0 {
			return load
		}
		require.Zero(cluster.t, load.stopAndCheck())
	}
	cluster.t.Fatal("no statement was forwarded")
	return nil
}

// All clients use the first gateway, so no outcome may be unknown. They
// must make progress while the home is down, and forward again once it is back.
func TestHomeGatewayFailsMidStatement(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	injectAt := func(point string, action faults.Action) func(*testCluster, *nodeController) func() {
		return func(cluster *testCluster, home *nodeController) func() {
			cluster.armTrigger(faults.Trigger{Point: point, Action: action, MaxCount: 1}, home)()
			return func() { _ = cluster.ResumeNode(home.Name) }
		}
	}
	for name, inject := range map[string]func(cluster *testCluster, home *nodeController) (heal func()){
		"crash_before_commit": injectAt("txn.before_commit_primary", faults.ActionCrash),
		"crash_after_commit":  injectAt("gateway.before_forward_response", faults.ActionCrash),
		"pause_before_commit": injectAt("txn.before_commit_primary", faults.ActionStop),
		"pause_after_commit":  injectAt("gateway.before_forward_response", faults.ActionStop),
		"lost_responses": func(cluster *testCluster, home *nodeController) func() {
			return blockTraffic([]*nodeController{home}, []*nodeController{cluster.controllers["gateway-1"]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 2})
			cluster.executeAll(cluster.openSession(0, false), "CREATE INDEX by_customer ON shop.orders (customer_id)")
			load := cluster.startForwardedLoad()
			heal := inject(cluster, cluster.controllers["gateway-2"])
			load.waitForProgress()
			heal()
			forwardCount := cluster.sumMetric(node.RoleGateway, "rangefill_gateway_forwards_total", "succeeded")
			cluster.waitUntil("statements are forwarded again", func(context.Context) error {
				return expectTrue(cluster.sumMetric(node.RoleGateway, "rangefill_gateway_forwards_total", "succeeded") > forwardCount+counterSessionCount, "they are not")
			})
			require.Zero(t, load.stopAndCheck(), "statements with an unknown outcome")
			cluster.runCommand("index", "verify", history.Table, "by_customer")
		})
	}
}

func TestStoppingHomeGatewayLosesNoStatement(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 2})
	load, home := cluster.startForwardedLoad(), cluster.controllers["gateway-2"]
	home.processMutex.Lock()
	home.isExitExpected = true
	err := cluster.StopNode(cluster.makeStepContext(), home.Name)
	home.processMutex.Unlock()
	require.NoError(t, err)
	load.waitForProgress()
	require.Zero(t, load.stopAndCheck())
}

// The home answers probes and stays registered. Only the statements in its running commit may wait for it.
func TestHomeGatewayWithoutStoresIsAvoided(t *testing.T) {
	requireFullRun(t)
	t.Parallel()
	cluster := startCluster(t, clusterOptions{rowCount: 1000, rangeCount: 2})
	load := cluster.startForwardedLoad()
	heal := partitionNetwork([]*nodeController{cluster.controllers["gateway-2"]}, cluster.getControllers(node.RoleStore))
	load.addSessions()
	load.waitForProgress()
	heal()
	require.Zero(t, load.stopAndCheck())
}
