// Package replication tests the binlog with MySQL's own programs and with client libraries.
package replication
