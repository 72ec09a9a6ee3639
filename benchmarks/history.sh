#!/usr/bin/env bash
# Generates a history, prints its storage, lookup and verification figures, and times three starts of a node on it.
#
#   benchmarks/history.sh transfers|heights COUNT DIRECTORY
#
# DIRECTORY must not exist, and keeps the history. The node is a follower without peers, from BIN_DIRECTORY
# (default: bin), on the three loopback ports from BASE_PORT (default: 7400).
set -euo pipefail

usage='usage: history.sh transfers|heights COUNT DIRECTORY'
unit=${1:?$usage} count=${2:?$usage} directory=$(realpath "${3:?$usage}")
zuvaro=${BIN_DIRECTORY:-bin}/zuvaro
declare -A benchmarks=([transfers]=FullBlocks [heights]=EmptyBlocks)
mkdir "$directory"
go test ./internal/storage/archive -run '^$' -timeout 0 -benchtime 1x -bench "${benchmarks[$unit]}" "-$unit" "$count" -directory "$directory"

"$zuvaro" follower init --home "$directory/home" --genesis "$directory/genesis.json" --accounts-file "$directory/accounts.bin" \
  --base-port "${BASE_PORT:-7400}" --set "data_directory=$directory/data" >/dev/null
for _ in 1 2 3; do
  start_ms=$(date +%s%3N)
  "$zuvaro" node --home "$directory/home" 2>"$directory/node.log" &
  until grep -q msg=started "$directory/node.log"; do
    kill -0 $! || { cat "$directory/node.log"; exit 1; }
    sleep 0.01
  done
  echo "Start: $(($(date +%s%3N) - start_ms)) ms, $(awk '$1 == "VmHWM:" { print int($2 / 1024) }' /proc/$!/status) MiB," \
    "$(grep -m 1 msg=started "$directory/node.log" | grep -o 'height=[0-9]*')"
  kill -KILL $! # A clean shutdown could shorten the next start.
  wait $! 2>/dev/null || true
done
