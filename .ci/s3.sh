#!/usr/bin/env bash
# Tests the archive against a real S3 server: SeaweedFS from conda-forge, on loopback.
# Needs micromamba, unless weed is on PATH. Any arguments replace the default test command.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly TOOL_DIRECTORY=$PWD/out/ci/seaweedfs
PATH=$PATH:$TOOL_DIRECTORY/bin
if ! command -v weed >/dev/null; then
  micromamba create --yes --quiet --prefix "$TOOL_DIRECTORY" --override-channels --channel conda-forge seaweedfs
fi

is_port_open() { (exec 3<>"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }

# The server needs eight ports; they stay below the ephemeral range.
base_port=$((30000 + RANDOM % 250 * 10))
work_directory=$(mktemp -d)
export AWS_ACCESS_KEY_ID=zuvaro-test AWS_SECRET_ACCESS_KEY=zuvaro-test-secret AWS_SESSION_TOKEN=
export ZUVARO_TEST_S3_ENDPOINT=http://127.0.0.1:$((base_port + 6))
cat >"$work_directory/s3.json" <<EOF
{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
  "credentials": [{"accessKey": "$AWS_ACCESS_KEY_ID", "secretKey": "$AWS_SECRET_ACCESS_KEY"}]}]}
EOF

TMPDIR=$work_directory weed server -dir="$work_directory" -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
  -master.port="$base_port" -master.port.grpc=$((base_port + 1)) -master.volumeSizeLimitMB=1024 \
  -volume.port=$((base_port + 2)) -volume.port.grpc=$((base_port + 3)) -volume.max=64 -volume.minFreeSpace=100MiB \
  -filer.port=$((base_port + 4)) -filer.port.grpc=$((base_port + 5)) -filer.localSocket="$work_directory/filer.sock" \
  -s3 -s3.port=$((base_port + 6)) -s3.port.grpc=$((base_port + 7)) -s3.port.iceberg=0 -s3.iam=false \
  -s3.localSocket="$work_directory/s3.sock" -s3.config="$work_directory/s3.json" >"$work_directory/server.log" 2>&1 &
server_pid=$!
trap 'kill -9 "$server_pid" 2>/dev/null || true; wait "$server_pid" 2>/dev/null || true; rm -rf "$work_directory"' EXIT

deadline=$((SECONDS + 120))
until is_port_open $((base_port + 6)); do
  if ((SECONDS > deadline)) || ! kill -0 "$server_pid" 2>/dev/null; then
    echo "the S3 server did not start:" >&2
    tail -n 30 "$work_directory/server.log" >&2
    exit 1
  fi
  sleep 0.5
done

[[ $# -gt 0 ]] || set -- go test -count 1 -v -run '^TestS3' ./internal/storage/archive
"$@"
