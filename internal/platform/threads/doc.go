// Package threads sets how Linux schedules the threads of this process.
package threads
