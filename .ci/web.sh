#!/usr/bin/env bash
# Checks web/: lint, tests, both pages in Chromium, and the agreement of the TypeScript and Go verifiers.
# Needs Go and Node.js 20.19 or later. Installs Debian's Chromium unless CHROMIUM is set or it is on PATH.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly BINARY_DIRECTORY=$PWD/out/ci/bin
# These are the scenarios that produce evidence. Each takes about four cores.
readonly SCENARIOS=(equivocation lunatic forward-lunatic amnesia fork-descendants evidence-flood evidence-censorship partition-return)
readonly SCENARIO_CONCURRENCY=$((($(nproc) + 7) / 8))

if [[ -z ${CHROMIUM:-} ]] && ! command -v chromium >/dev/null; then
  privilege_prefix=()
  ((EUID == 0)) || privilege_prefix=(sudo)
  "${privilege_prefix[@]}" apt-get update -qq
  "${privilege_prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq chromium fonts-dejavu-core >/dev/null
fi
go build -o "$BINARY_DIRECTORY/" ./cmd/...
export ZUVARO=$BINARY_DIRECTORY/zuvaro

cd web
if grep -q '"resolved"' package-lock.json; then
  echo "web/package-lock.json names a registry; regenerate it with web/.npmrc in effect" >&2
  exit 1
fi
npm ci --ignore-scripts --no-audit --no-fund --loglevel error
npm run --silent lint
npm run --silent build
npm test --silent

scenario_directory=$(mktemp -d)
trap 'rm -rf "$scenario_directory"' EXIT
printf '%s\n' "${SCENARIOS[@]}" | xargs -P "$SCENARIO_CONCURRENCY" -I {} \
  "$BINARY_DIRECTORY/zuvaro-testkit" scenario {} --out "$scenario_directory/{}" --rate 100 --partition 10s --permutations 10000
npm run --silent differential -- --zuvaro "$ZUVARO" "${SCENARIOS[@]/#/$scenario_directory/}"
