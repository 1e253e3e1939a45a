// Package upgrade tests that this version opens the data directories of every release.
//
// testdata/generate.sh writes the archive with the release's own binary. Never regenerate it to make
// a test pass: users have such directories. The archive holds every column type, wide rows, base and
// delta, indexes of every kind, accounts, unresolved locks, an entry that only the Raft logs hold, and
// two builds that SIGKILL has interrupted.
package upgrade
