// Package differential runs random statements on MySQL 8.4, on a cluster, and on the same cluster's
// tables without secondary indexes, and compares the three answers.
//
// The grammar follows the chapters "SQL Statements" and "Functions and Operators" of MySQL's manual. It
// avoids only what the manual leaves unspecified, such as LIMIT without a total order.
package differential
