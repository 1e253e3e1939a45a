// Package knownbugs reproduces bugs on real processes. A script in open shows a documented known issue: it is
// expected to fail, and its test fails once it passes. A script in fixed must pass. After a fix, move the
// script to fixed and remove its line from the docs.
//
// A script is Python without dependencies besides the modules of this directory: SCRIPT BINARY [--control]. Its exit
// status is 1 if the bug shows, 0 if it does not, and 2 if the script itself has failed. --control omits the trigger.
//
// A line "# requires: WORD..." states what a script needs:
//   - slow: the flag -full, as do all scripts in open.
//   - timing: a race, so a run can miss the bug.
//   - root: the user root.
//   - 3983302, 23a1ea9f or d859ed1e: that release, as RANGEFILL_PREVIOUS_BINARY, RANGEFILL_RELEASED_BINARY or RANGEFILL_VERSION_7_BINARY.
//   - A word that begins with RANGEFILL_: that environment variable.
//   - Any other word: that program.
package knownbugs
