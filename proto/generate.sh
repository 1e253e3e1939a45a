#!/usr/bin/env bash
# Regenerates internal/rpc/pb from the named .proto files, or from all of them.
# Requires protoc, protoc-gen-go, protoc-gen-go-grpc and protoc-gen-go-vtproto (make generate).
set -euo pipefail
cd "$(dirname "$0")"
(($# > 0)) || set -- *.proto
PATH=$PATH:$(go env GOPATH)/bin
output_directory=../internal/rpc/pb
protoc --go_out="paths=source_relative:$output_directory" \
  --go-grpc_out="paths=source_relative:$output_directory" \
  --go-vtproto_out="paths=source_relative,features=marshal+unmarshal+size+clone+equal:$output_directory" "$@"
