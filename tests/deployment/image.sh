#!/bin/bash
# Builds the image with buildah, and has the binary inside it serve. It needs root.
set -euo pipefail
work=$(mktemp -d) address=127.0.0.1:${PORT:-17300}
buildah="buildah --root $work/store --runroot $work/run --storage-driver vfs"
trap 'kill $(jobs -p) || true; wait; rm -rf "$work"' EXIT
$buildah build --isolation chroot --tag replayaudit .
container=$($buildah from --pull-never localhost/replayaudit)
install -d -o 65532 "$work/data"
$buildah run --isolation chroot --volume "$work/data:/data" "$container" -- /replayaudit ledger init --data /data
$buildah run --isolation chroot --volume "$work/data:/data" "$container" -- /replayaudit serve --data /data --listen "$address" &
bin/replayaudit status --service "$address" --timeout 30s
