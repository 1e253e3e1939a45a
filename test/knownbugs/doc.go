// Package knownbugs reproduces the documented known issues on real processes. Each of these reproductions is
// expected to fail, and its test fails once it passes.
//
// A reproduction is a Python script without dependencies: SCRIPT BINARY [--control]. Its exit status is 1
// if the bug shows, 0 if it does not, and 2 if the script itself has failed. --control omits the trigger.
// After a fix, replace the script with a Go test and remove its line from the docs. If the script asserts
// more than that test, move its entry to fixedReproductions, which run with -full and must exit with status 0.
package knownbugs
