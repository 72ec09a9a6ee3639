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

# find_base_port prints the first of the server's eight ports, on none of which a process listens.
# They stay below the ephemeral range.
find_base_port() {
  local first_port=30000 range_count=250 first_range=$RANDOM range base_port port
  for ((range = first_range; range < first_range + range_count; range++)); do
    base_port=$((first_port + range % range_count * 10))
    for ((port = base_port; port < base_port + 8; port++)); do
      ! is_port_open "$port" || continue 2
    done
    echo "$base_port"
    return
  done
  echo "found no eight consecutive free ports from $first_port to $((first_port + range_count * 10 - 1))" >&2
  return 1
}

# has_response PORT PATH PATTERN reports whether the response to a GET request, with its status line, matches PATTERN.
has_response() (
  exec 3<>"/dev/tcp/127.0.0.1/$1" || return
  printf 'GET %s HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n' "$2" >&3
  [[ $(timeout 10 cat <&3) =~ $3 ]]
) 2>/dev/null

can_assign_file_id() { has_response "$base_port" "/dir/assign?collection=$1&writableVolumeCount=1" '"fid"'; }

# An open S3 port does not show that a write can succeed. Each bucket needs a volume of its own collection, and
# a master that is warming up creates one only for the first collection.
is_server_ready() {
  has_response $((base_port + 6)) /status '^HTTP/1.. 200' && can_assign_file_id first-probe && can_assign_file_id second-probe
}

base_port=$(find_base_port)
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
until is_server_ready; do
  if ((SECONDS > deadline)) || ! kill -0 "$server_pid" 2>/dev/null; then
    echo "the S3 server on ports $base_port to $((base_port + 7)) exited, or was not ready within 120 s:" >&2
    tail -n 30 "$work_directory/server.log" >&2
    exit 1
  fi
  sleep 0.5
done

[[ $# -gt 0 ]] || set -- go test -count 1 -v -run '^TestS3' ./internal/storage/archive
"$@"
