#!/bin/sh
# Regenerates the Go and Python code for the contract. Needs grpcio-tools; run by `make proto`.
set -eu
cd "$(dirname "$0")/.."
module=$(go list -m)
protoc="${PYTHON:-.venv/bin/python} -m grpc_tools.protoc -Iproto"
$protoc --plugin="protoc-gen-go=$(go tool -n protoc-gen-go)" --go_out=. --go_opt="module=$module" \
    --plugin="protoc-gen-connect-go=$(go tool -n protoc-gen-connect-go)" --connect-go_out=. \
    --connect-go_opt="module=$module,simple" proto/replayaudit/*.proto
$protoc --python_out=python --pyi_out=python proto/replayaudit/evidence.proto proto/replayaudit/replayer.proto
