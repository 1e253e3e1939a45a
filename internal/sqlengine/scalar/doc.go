// Package scalar gives operators, functions and conversions the types and values that they have in
// MySQL 8.4. Its expressions replace those of the SQL engine, whose types and Go values they use.
//
// Invariants:
//   - A construct is bound only for the kinds of operands that accepted.txt lists. TestMatrix derives
//     that file from a comparison with MySQL. Anything else is error 1235.
//   - No evaluation changes an argument.
//   - A value has the scale or the fractional precision of its expression's type.
//   - An expression is not safe for concurrent use, and keeps nothing from one statement to the next.
package scalar
