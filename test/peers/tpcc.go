package main

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"
)

const bufferBytesPerWarehouse = 160 << 20

var tpccSummaryPattern = regexp.MustCompile(`(?m)^(tpmC:|\[Summary\] (NEW_ORDER|\w+_ERR) ).*`)

// compareTPCC loads both servers concurrently, and then runs 32 clients without think time on each in turn.
func compareTPCC(ctx context.Context, servers [2]*mysqlServer) error {
	var loads errgroup.Group
	for _, server := range servers {
		loads.Go(func() error {
			start := time.Now()
			_, err := runGoTPC(ctx, server, "prepare", "--no-check")
			fmt.Printf("%s: the load took %.0f s\n", server.name, time.Since(start).Seconds())
			return err
		})
	}
	err := loads.Wait()
	for run := 0; run < *runCount*len(servers) && err == nil; run++ {
		var output []byte
		server := servers[run%len(servers)]
		output, err = runGoTPC(ctx, server, "run", "--time", "20s")
		for _, line := range tpccSummaryPattern.FindAll(output, -1) {
			fmt.Printf("%s: %s\n", server.name, line)
		}
	}
	if err != nil {
		return err
	}
	if _, err = runGoTPC(ctx, servers[0], "check"); err == nil {
		fmt.Println("rangefill: the consistency checks passed")
	}
	return err
}

func runGoTPC(ctx context.Context, server *mysqlServer, action string, flags ...string) ([]byte, error) {
	output, err := runCommand(exec.CommandContext(ctx, "go-tpc", append([]string{"tpcc", action, "--host", "127.0.0.1", "--port", server.port, "--password", server.password,
		"--db", "tpcc", "--warehouses", fmt.Sprint(*warehouseCount), "--threads", "32"}, flags...)...))
	// go-tpc exits with status 0 after a failure. The summary of a run counts its failed transactions.
	if index := bytes.Index(output, []byte("failed")); index >= 0 && action != "run" {
		return nil, fmt.Errorf("go-tpc %s on %s: %.500s", action, server.name, output[index:])
	}
	return output, err
}
