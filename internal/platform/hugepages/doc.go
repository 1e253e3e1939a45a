// Package hugepages backs the code and the heap of a busy process with huge pages. A node runs for microseconds
// per wakeup, so it spends much of its time on TLB misses, above all in a virtual machine. See journal/statement-cpu.md.
//
// It affects only speed and resident memory, and does nothing before Linux 6.1.
package hugepages
