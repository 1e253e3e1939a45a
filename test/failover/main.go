// Command failover measures what one fault costs an open-loop client. It starts a local cluster of any rangefill
// binary, sends the traffic of `workload run` at a share of the capacity, and injects each fault in turn.
//
//	go run -tags gms_pure_go ./test/failover -binary bin/rangefill -share 0.75 -faults freeze:store,kill:meta -runs 5
//
// A fault is ACTION:TARGET. The actions are kill (SIGKILL), freeze (SIGSTOP), stop (SIGTERM), restart (SIGTERM and an
// immediate start), throttle (running a fifth of the time), drop (lost packets) and none. The targets are store (the leader of the
// range that receives all inserts), meta (its leader), gateway, zone (that of the meta leader, and the owner),
// owner-zone (the same, after the owner has moved into that zone) and all.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"
)

const defaultFaults = "kill:store,freeze:store,stop:store,restart:store,throttle:store,kill:meta,freeze:meta,stop:meta," +
	"kill:gateway,freeze:gateway,stop:gateway,kill:zone,freeze:zone,stop:zone"

var (
	binaryPath        = flag.String("binary", "bin/rangefill", "the rangefill binary to measure")
	clusterDirectory  = flag.String("dir", "", "a new directory for the cluster, which is kept (default: a temporary one)")
	faultNames        = flag.String("faults", defaultFaults, "comma-separated faults")
	runCount          = flag.Int("runs", 1, "number of injections of each fault")
	capacity          = flag.Float64("capacity", 0, "sustained statements per second (default: measured first)")
	capacityShare     = flag.Float64("share", 0.75, "offered load as a share of the capacity")
	faultDuration     = flag.Duration("fault-duration", 5*time.Second, "time until the nodes are resumed or restarted")
	settlingDuration  = flag.Duration("settling-duration", 2*time.Second, "duration of the traffic before the fault, and again after its end")
	rowCount          = flag.Uint64("rows", 2_000_000, "number of loaded rows")
	rangeCount        = flag.Int("ranges", 200, "number of ranges of the table")
	storeCount        = flag.Int("stores", 9, "number of stores, in three zones")
	dropPercent       = flag.Uint("drop-percent", 10, "share of the packets that the action drop loses")
	shouldBuild       = flag.Bool("build", false, "start an index build just before each fault, which then lasts at least until the build ends")
	buildLeadDuration = flag.Duration("build-lead", 500*time.Millisecond, "time from the start of a build to the fault")
	leaseTTL          = flag.Duration("lease-ttl", 0, "the nodes' --lease-ttl (default: theirs)")
	isVerbose         = flag.Bool("v", false, "print the latencies of every window")
)

func main() {
	flag.Parse()
	if err := measureFaults(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func measureFaults(ctx context.Context) (err error) {
	if strings.Contains(*faultNames, "drop:") {
		if err := enterNetworkNamespace(); err != nil {
			return err
		}
	}
	var faults []fault
	for name := range strings.SplitSeq(*faultNames, ",") {
		parsed, err := parseFault(name)
		if err != nil {
			return err
		}
		faults = append(faults, parsed)
	}
	if *capacityShare <= 0 || *capacity < 0 {
		return fmt.Errorf("-share=%g (expected > 0), -capacity=%g (expected >= 0)", *capacityShare, *capacity)
	}
	directory := *clusterDirectory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "rangefill-failover"); err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	cluster, err := startCluster(ctx, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.KillAll()) }()
	if err := cluster.loadTable(ctx); err != nil {
		return err
	}
	if *capacity == 0 {
		if *capacity, err = cluster.measureCapacity(ctx); err != nil {
			return err
		}
	}
	rate := *capacity * *capacityShare
	fmt.Printf("seed=%d capacity=%.0f rate=%.0f\n", cluster.dataset.Seed, *capacity, rate)
	for range *runCount {
		for _, injected := range faults {
			if err := cluster.runTrial(ctx, injected, rate); err != nil {
				return fmt.Errorf("%s: %w", injected.name, err)
			}
		}
	}
	return cluster.verifyIndex(ctx, maintainedIndexName)
}
