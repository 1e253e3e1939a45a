//go:build !gms_pure_go

package main

import _ "embed"

// Without the tag, go-mysql-server needs cgo and ICU, and the resulting errors do not name the tag.
// No file matches this pattern, so the go command prints it before it compiles any package.
//
//go:embed "rangefill must be built with -tags gms_pure_go"
var missingBuildTag string
