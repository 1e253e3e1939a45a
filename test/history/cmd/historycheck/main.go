// Command historycheck runs the recorded workload against any cluster that holds shop.orders from
// `rangefill workload init`, and checks the history and every replica. It injects no fault and
// outlasts outages, so it suits faults applied from outside, such as power loss. It must be the
// only writer of its rows. Exit status: 0 no violation, 1 violation or failure, 2 usage error.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"rangefill/internal/cluster/metaclient"
	"rangefill/internal/cluster/node"
	"rangefill/internal/rpc"
	"rangefill/test/history"
)

var (
	joinAddresses   = flag.String("join", "", "comma-separated meta addresses")
	certsDirectory  = flag.String("certs-dir", "", "directory from `rangefill certs create`")
	duration        = flag.Duration("duration", time.Minute, "length of the recording; SIGINT or SIGTERM ends it early; 0 checks only the replicas")
	recoveryTimeout = flag.Duration("recovery-timeout", 10*time.Minute, "timeout of the initial read, and of the final read and replica check")
	clientCount     = flag.Int("clients", 16, "number of connections")
	requestInterval = flag.Duration("interval", 20*time.Millisecond, "mean pause between the requests of one connection")
	seed            = flag.Uint64("seed", rand.Uint64(), "workload seed")
	indexName       = flag.String("index", "idx_customer", "index on (customer_id, ...) to query; it need not exist yet")
	expectedIndexes = flag.Int("expected-indexes", 0, "fail unless at least this many indexes are public at the end")
	maxRowID        = flag.Int64("max-id", 0, "use only the rows with at most this id and skip the replica check, so that other clients may write the rest; 0 uses all rows")
	probeCount      = flag.Int("probes", 0, "number of rows per gateway to write every 100 ms, for a report of throughput and outages every second")
	user            = flag.String("user", node.RootUser, "SQL account, which must have the password of root")
	outputPath      = flag.String("output", "", "file in which to save the history")
	inputPath       = flag.String("input", "", "check this saved history instead of a cluster")
)

func main() {
	flag.Parse()
	check := checkCluster
	if *inputPath != "" {
		check = checkFile
	} else if *joinAddresses == "" || *certsDirectory == "" {
		fmt.Fprintln(os.Stderr, "historycheck needs --join and --certs-dir, or --input")
		flag.Usage()
		os.Exit(2)
	}
	if err := check(); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL:", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
}

func checkFile() error {
	recorded, err := history.ReadFile(*inputPath)
	if err != nil {
		return err
	}
	fmt.Println(recorded.Summarize())
	return history.Check(recorded)
}

func checkCluster() error {
	credentials, err := rpc.LoadCredentials(*certsDirectory)
	if err != nil {
		return err
	}
	meta, err := metaclient.Connect(strings.Split(*joinAddresses, ","), credentials)
	if err != nil {
		return err
	}
	defer meta.Close()
	cluster := history.NewCluster(meta)
	var historyErr error
	if *duration > 0 {
		historyErr = recordAndCheck(cluster)
	}
	if *maxRowID != 0 && *duration > 0 {
		return historyErr
	}
	ctx, cancel := context.WithTimeout(context.Background(), *recoveryTimeout)
	defer cancel()
	report, err := cluster.CheckReplicas(ctx, history.Table)
	fmt.Printf("replicas: %+v\n", report)
	if err == nil && report.IndexCount < *expectedIndexes {
		err = fmt.Errorf("%d indexes are public, expected %d", report.IndexCount, *expectedIndexes)
	}
	return errors.Join(historyErr, err)
}

func recordAndCheck(cluster *history.Cluster) error {
	startContext, cancelStart := context.WithTimeout(context.Background(), *recoveryTimeout)
	defer cancelStart()
	gateways, err := findGateways(startContext, cluster)
	if err != nil {
		return err
	}
	recorder, err := history.Start(startContext, history.Config{
		Gateways: gateways, Seed: *seed, ClientCount: *clientCount, RequestInterval: *requestInterval, MaxRowID: *maxRowID,
		IsIndexPublic: cluster.IsIndexPublic,
	})
	if err != nil {
		return err
	}
	recorder.ProbeIndex(history.IndexProbe{Name: *indexName, Expression: "customer_id", Columns: "id, customer_id, created_at"})
	signalContext, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	fmt.Printf("recording: seed=%d gateways=%v\n", *seed, gateways.Addresses)
	if *probeCount > 0 {
		go printAvailability(signalContext, recorder.ProbeAvailability(*probeCount))
	}
	select {
	case <-signalContext.Done():
	case <-time.After(*duration):
	}
	stopSignals()

	finishContext, cancelFinish := context.WithTimeout(context.Background(), *recoveryTimeout)
	defer cancelFinish()
	recorded, err := recorder.Finish(finishContext)
	fmt.Println(recorded.Summarize())
	if err == nil {
		err = history.Check(recorded)
	}
	if *outputPath != "" {
		err = errors.Join(err, recorded.WriteFile(*outputPath))
	}
	return err
}

func printAvailability(ctx context.Context, monitor *history.AvailabilityMonitor) {
	for range time.Tick(time.Second) {
		if ctx.Err() != nil {
			return
		}
		fmt.Println(monitor.TakeSample())
	}
}

func findGateways(ctx context.Context, cluster *history.Cluster) (gateways history.Gateways, err error) {
	gateways.User = *user
	if gateways.Password, err = node.ReadRootPassword(*certsDirectory); err != nil {
		return gateways, err
	}
	records, err := node.ListRecords(ctx, cluster.Meta.KV)
	for _, record := range records {
		if record.Role == node.RoleGateway {
			gateways.Addresses = append(gateways.Addresses, record.Address)
		}
	}
	if err == nil && len(gateways.Addresses) == 0 {
		err = errors.New("the cluster has no gateway")
	}
	return gateways, err
}
