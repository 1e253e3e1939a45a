package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rangefill/internal/cluster/node"
	"rangefill/internal/operator/localcluster"
	"rangefill/internal/operator/sqlclient"
	"rangefill/internal/tools/workload"
)

const (
	readShare       = 2.0 / 7
	connectionCount = 300
	// victimLoadShare is the additional, unmeasured load on a gateway that will fail, which therefore holds locks.
	victimLoadShare = 0.1
	builtIndexName  = "idx_amount"
)

func listGatewayAddresses(nodes []localcluster.Node) (addresses []string) {
	for _, member := range nodes {
		if member.Role == node.RoleGateway {
			addresses = append(addresses, member.Address)
		}
	}
	return addresses
}

func (cluster *cluster) sendTraffic(ctx context.Context, addresses []string, rate float64, options workload.TrafficOptions) (workload.Summary, error) {
	database, err := sqlclient.Open(addresses, cluster.CertsDirectory, workload.ConfigureDriver)
	if err != nil {
		return workload.Summary{}, err
	}
	defer database.Close()
	options.Dataset, options.Seed, options.ReadRate, options.WriteRate = &cluster.dataset, rand.Uint64(), rate*readShare, rate*(1-readShare)
	return workload.RunTraffic(ctx, database, options)
}

// measureCapacity returns the highest rate of a geometric series at which no queue builds up. A rate gets two attempts.
func (cluster *cluster) measureCapacity(ctx context.Context) (sustainedRate float64, err error) {
	const initialRate, growthFactor, stepDuration, maxMedianMilliseconds = 2000, 1.2, 3 * time.Second, 100
	for rate, failureCount := float64(initialRate), 0; failureCount < 2; {
		summary, err := cluster.sendTraffic(ctx, cluster.GetAddresses(node.RoleGateway), rate, workload.TrafficOptions{Duration: stepDuration, ConnectionCount: connectionCount})
		if err != nil {
			return 0, err
		}
		if *isVerbose {
			fmt.Printf("  rate=%.0f writes=%+v last_error=%q\n", rate, summary.Writes, summary.LastError)
		}
		if failureCount++; summary.ServedShare == 1 && summary.Writes.P50Milliseconds <= maxMedianMilliseconds {
			sustainedRate, rate, failureCount = rate, rate*growthFactor, 0
		}
	}
	if sustainedRate == 0 {
		return 0, fmt.Errorf("the cluster does not sustain %d statements/s; pass -capacity", initialRate)
	}
	return sustainedRate, nil
}

// buildIndex returns the duration of the build.
func (cluster *cluster) buildIndex(ctx context.Context, addresses []string) (time.Duration, error) {
	database, err := sqlclient.Open(addresses, cluster.CertsDirectory)
	if err != nil {
		return 0, err
	}
	defer database.Close()
	startTime := time.Now()
	_, err = database.ExecContext(ctx, fmt.Sprintf("CREATE INDEX %s ON %s (amount_cents)", builtIndexName, workload.QualifiedTableName))
	return time.Since(startTime), err
}

// runTrial injects one fault under traffic, and prints the result for the clients of the surviving gateways.
func (cluster *cluster) runTrial(ctx context.Context, injected fault, rate float64) error {
	victims, err := injected.selectVictims(ctx, cluster)
	if err != nil {
		return err
	}
	observers := slices.DeleteFunc(cluster.GetNodes(), func(member localcluster.Node) bool { return slices.Contains(victims, member) })
	if len(observers) == 0 {
		observers = victims
	}
	result := trialResult{faultName: injected.name}
	if result.electionsBefore, err = cluster.countElections(ctx, observers); err != nil {
		return err
	}
	tasks, tasksContext := errgroup.WithContext(ctx)
	trafficContext, stopTraffic := context.WithCancel(tasksContext)
	defer stopTraffic()
	if addresses := listGatewayAddresses(victims); len(addresses) > 0 {
		tasks.Go(func() error {
			_, err := cluster.sendTraffic(trafficContext, addresses, rate*victimLoadShare, workload.TrafficOptions{})
			return err
		})
	}
	injectFault := func() error {
		defer stopTraffic()
		time.Sleep(*settlingDuration - *buildLeadDuration)
		var build sync.WaitGroup
		if *shouldBuild {
			build.Add(1)
			tasks.Go(func() (err error) {
				defer build.Done()
				result.buildDuration, err = cluster.buildIndex(tasksContext, listGatewayAddresses(observers))
				return err
			})
		}
		time.Sleep(*buildLeadDuration)
		result.faultTime = time.Now()
		var injections errgroup.Group
		faultEnd := make(chan struct{})
		for _, victim := range victims {
			injections.Go(func() error { return injected.injectFault(ctx, cluster, victim.Name, faultEnd) })
		}
		time.Sleep(*faultDuration)
		build.Wait()
		result.returnTime = time.Now()
		close(faultEnd)
		err := injections.Wait()
		time.Sleep(*settlingDuration)
		result.endTime = time.Now()
		return err
	}
	tasks.Go(func() error {
		_, err := cluster.sendTraffic(trafficContext, listGatewayAddresses(observers), rate, workload.TrafficOptions{
			ConnectionCount: connectionCount, OnSample: result.recordSample, OnStart: func() { tasks.Go(injectFault) },
		})
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	if result.electionsAfter, err = cluster.countElections(ctx, observers); err != nil {
		return err
	}
	defer result.printReport()
	if !*shouldBuild {
		return nil
	}
	if result.jobSeconds, err = cluster.getLastJobSeconds(ctx); err != nil {
		return err
	}
	return errors.Join(cluster.verifyIndex(ctx, builtIndexName),
		cluster.runCommand(ctx, nil, "sql", "-e", fmt.Sprintf("DROP INDEX %s ON %s", builtIndexName, workload.QualifiedTableName)))
}
