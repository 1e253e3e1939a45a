// Package upgrade tests that this version opens the data directories of every release.
//
// testdata/generate.sh writes each archive with the release's own binary. Never regenerate it to make
// a test pass: users have such directories. An archive holds every column type, wide rows, base and
// delta, indexes of every kind, accounts, unresolved locks, an entry that only the Raft logs hold, and
// two builds that SIGKILL has interrupted. That of 3bddb47 also holds a staged commit, and that of 23a1ea9f
// sharded keys, foreign keys, generated columns, views, altered tables, a retention and an interrupted rewrite.
package upgrade
