// Command statements sends one kind of statement to a table of the database shop, and prints goodput
// and latency per interval. It measures contention and overload, which `workload run` does not cover.
//
//	go run ./test/statements -dir /tmp/shop -kind locking -rates 500 -phase 20s
//	go run ./test/statements -dir /tmp/shop -kind mixed -rates 2000,24000,2000 -connections 4000 -timeout 1s
package main

import (
	"cmp"
	"context"
	"database/sql"
	"flag"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/sqlclient"
)

var (
	directory       = flag.String("dir", "", "directory of a local cluster after `workload init`")
	gateways        = flag.String("gateways", "", "comma-separated SQL addresses of any cluster, instead of -dir")
	certsDirectory  = flag.String("certs-dir", "", "directory with the certificates, for -gateways")
	kind            = flag.String("kind", "mixed", "one of "+strings.Join(slices.Sorted(maps.Keys(operations)), ", "))
	rates           = flag.String("rates", "0", "operations per second in each phase; 0 = closed loop")
	phaseDuration   = flag.Duration("phase", 10*time.Second, "length of each phase")
	window          = flag.Duration("window", 5*time.Second, "length of each reported interval")
	connectionCount = flag.Int("connections", 256, "number of connections; an operation that finds none idle is dropped")
	closedLoopCount = flag.Int("closed-loop-count", 0, "number of operations in progress in a closed loop, which uses all connections in turn; 0 = -connections")
	clientTimeout   = flag.Duration("timeout", 0, "time after which a client closes its connection; 0 = none")
	rowCount        = flag.Int("rows", 1_000_000, "number of loaded rows")
)

// statistics describes the operations that ended in one interval.
type statistics struct {
	mutex     sync.Mutex
	latencies []time.Duration
	// failureCounts is indexed by the MySQL error number, which is 0 for a timeout or a lost connection.
	failureCounts map[uint16]int
	droppedCount  int
}

func (current *statistics) recordOutcome(startTime time.Time, err error) {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	if err == nil {
		current.latencies = append(current.latencies, time.Since(startTime))
	} else {
		current.failureCounts[sqlclient.GetErrorNumber(err)]++
	}
}

func (current *statistics) printAndReset(rate float64) {
	current.mutex.Lock()
	defer current.mutex.Unlock()
	goodput, latencies := float64(len(current.latencies))/window.Seconds(), append(current.latencies, 0)
	slices.Sort(latencies)
	getMilliseconds := func(quantile float64) float64 {
		return latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
	}
	fmt.Printf("rate=%.0f goodput=%.0f p50_ms=%.1f p99_ms=%.1f max_ms=%.0f dropped=%d failures=%v\n",
		rate, goodput, getMilliseconds(0.5), getMilliseconds(0.99), getMilliseconds(1), current.droppedCount, current.failureCounts)
	current.latencies, current.failureCounts, current.droppedCount = nil, map[uint16]int{}, 0
}

func main() {
	flag.Parse()
	if err := runPhases(); err != nil {
		log.Fatal(err)
	}
}

func runPhases() error {
	runOperation := operations[*kind]
	if runOperation == nil {
		return fmt.Errorf("unknown kind=%q", *kind)
	}
	addresses := strings.Split(*gateways, ",")
	if *gateways == "" {
		cluster, err := localcluster.Open(*directory)
		if err != nil {
			return err
		}
		addresses, *certsDirectory = cluster.GetAddresses(node.RoleGateway), cluster.CertsDirectory
	}
	current, arrivals := &statistics{failureCounts: map[uint16]int{}}, make(chan func())
	var logins errgroup.Group
	logins.SetLimit(64)
	for index := range *connectionCount {
		pool, err := sqlclient.Open([]string{addresses[index%len(addresses)]}, *certsDirectory, func(config *mysql.Config) {
			config.InterpolateParams, config.ReadTimeout, config.CheckConnLiveness, config.Logger = true, *clientTimeout, false, &mysql.NopLogger{}
		})
		if err != nil {
			return err
		}
		logins.Go(func() error { return pool.PingContext(context.Background()) })
		go func(pool *sql.DB) {
			for finishOperation := range arrivals {
				startTime := time.Now()
				current.recordOutcome(startTime, runOperation(context.Background(), pool))
				finishOperation()
			}
		}(pool)
	}
	if err := logins.Wait(); err != nil {
		return err
	}
	closedLoopSlots := make(chan struct{}, cmp.Or(*closedLoopCount, *connectionCount))
	for text := range strings.SplitSeq(*rates, ",") {
		rate, err := strconv.ParseFloat(text, 64)
		if err != nil {
			return err
		}
		for range *phaseDuration / *window {
			current.droppedCount = sendArrivals(arrivals, closedLoopSlots, rate)
			current.printAndReset(rate)
		}
	}
	return nil
}

// sendArrivals runs a Poisson process for one window. Each arrival is the function that ends its operation.
func sendArrivals(arrivals chan<- func(), closedLoopSlots chan struct{}, rate float64) (droppedCount int) {
	for nextTime, endTime := time.Now(), time.Now().Add(*window); nextTime.Before(endTime); {
		if rate == 0 {
			closedLoopSlots <- struct{}{}
			arrivals <- func() { <-closedLoopSlots }
			nextTime = time.Now()
			continue
		}
		nextTime = nextTime.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		time.Sleep(time.Until(nextTime))
		select {
		case arrivals <- func() {}:
		default:
			droppedCount++
		}
	}
	return droppedCount
}
