// Package chaos tests the guarantees on clusters of real processes built with the tag faultinject.
//
// `go test` runs the short form, and `make chaos` (the flag -full) runs every test. To spread seeds
// over machines without a Go toolchain, copy the results of
//
//	go build -tags gms_pure_go,faultinject -o rangefill ./cmd/rangefill
//	go test -tags gms_pure_go -c -o chaos.test ./test/chaos
//
// and run
//
//	./chaos.test -binary ./rangefill -test.run TestChaos -test.parallel 2 -seed 1 -seed-count 20 -output-dir results
//
// A seed fixes the data, the indexes and the fault schedule, but not thread scheduling.
//
// Invariants:
//   - A test that builds an index ends with an entry-by-entry comparison on every replica.
//   - A node that exits without an injected cause fails the test.
//   - Only a failed test leaves files: node logs, goroutine dumps, the fault timeline and the history.
package chaos
