// Package pb holds the messages and services generated from proto/, and small methods on them.
package pb
