// Package scalar gives operators, functions and conversions the types and values that they have in MySQL.
package scalar
