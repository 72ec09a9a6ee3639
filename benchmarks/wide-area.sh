#!/usr/bin/env bash
# Runs the benchmark over an emulated wide-area network on this machine, and fails above a p99 limit.
#
#   benchmarks/wide-area.sh regional|global SEED [DEVNET INIT FLAGS]
#
# Four sites in private network namespaces talk through the kernel's TCP, with 1,500-byte packets, CUBIC and 0.01% loss.
# Firms fill the sites in order of power. It needs root, Linux, Go, jq, iproute2, util-linux and BIN_DIRECTORY/zuvaro.
#
#   CLIENTS           site1 (default), or local: each firm's client is at its site
#   MAX_P99_MS        default: 1300 on the regional network; on the global one 2000, or 1600 with local clients
#   VALIDATOR_COUNT   default 80; RATE 15000; DURATION 60; ACCOUNT_COUNT 100000
#   BIN_DIRECTORY     default bin; OUTPUT_DIRECTORY out/NETWORK-CLIENTS-SEED
set -euo pipefail

usage='usage: wide-area.sh regional|global SEED [DEVNET INIT FLAGS]'
network=${1:?$usage} seed=${2:?$usage} clients=${CLIENTS:-site1}
case $network-$clients in
  regional-site1 | regional-local) default_limit_ms=1300 ;;
  global-site1) default_limit_ms=2000 ;;
  global-local) default_limit_ms=1600 ;;
  *) echo "$usage; CLIENTS is site1 or local" >&2; exit 2 ;;
esac
[[ -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
shift 2
zuvaro=$(realpath "${BIN_DIRECTORY:-bin}/zuvaro")
output_directory=${OUTPUT_DIRECTORY:-out/$network-$clients-$seed}
max_p99_ms=${MAX_P99_MS:-$default_limit_ms}
work_directory=$(mktemp -d)
devnet=$work_directory/devnet workload=$work_directory/workload
sites=(1 2 3 4) site_pids=() helper_pids=() hosts=() site_firms=()

run_at_site() { nsenter --target "${site_pids[$1]}" --net "${@:2}"; }

stop_processes() {
  [[ ! -d $devnet ]] || "$zuvaro" devnet down --dir "$devnet" >/dev/null || true
  kill "${site_pids[@]}" "${helper_pids[@]}" 2>/dev/null || true
  rm -rf "$work_directory"
}
trap stop_processes EXIT

wait_until() {
  for _ in {1..100}; do "$@" >/dev/null 2>&1 && return; sleep 0.1; done
  echo "timeout after 10 s: $*" >&2
  return 1
}

has_own_namespace() { [[ $(readlink "/proc/$1/ns/net") != $(readlink /proc/self/ns/net) ]]; }

create_sites() {
  go build -C "$(dirname "$0")" -o "$work_directory/wanswitch" ./wanswitch
  "$work_directory/wanswitch" -network "$network" &
  helper_pids+=($!)
  for site in "${sites[@]}"; do
    unshare --net sleep infinity &
    site_pids[site]=$!
    wait_until has_own_namespace "${site_pids[site]}"
    wait_until ip link set "site$site" netns "${site_pids[site]}"
    run_at_site "$site" ip link set lo up
    run_at_site "$site" ip link set "site$site" up mtu 1500 txqueuelen 20000
    run_at_site "$site" ip address add "10.200.0.$site/32" dev "site$site"
    run_at_site "$site" ip route add 10.200.0.0/24 dev "site$site" congctl lock cubic
  done
}

# devnet init gives firm n the host at index n of its list.
place_firms() {
  local firms
  mapfile -t firms < <(awk -F, 'NR > 1 && !is_listed[$2]++ { print $2 }' "$workload/validators.csv")
  for index in "${!firms[@]}"; do
    site=$((1 + index * ${#sites[@]} / ${#firms[@]}))
    hosts+=("10.200.0.$site")
    site_firms[site]+=${site_firms[site]:+,}${firms[index]}
  done
}

start_validators() {
  local start_pids=()
  "$zuvaro" devnet init --dir "$devnet" --public-metrics --hosts "$(IFS=,; echo "${hosts[*]}")" \
    --validators-file "$workload/validators.csv" --accounts "$workload/accounts.csv" "$@" >/dev/null
  for site in "${sites[@]}"; do
    run_at_site "$site" "$zuvaro" devnet up --dir "$devnet" --host "10.200.0.$site" --node-env GOMAXPROCS=2 >/dev/null &
    start_pids+=($!)
  done
  for pid in "${start_pids[@]}"; do wait "$pid"; done
  run_at_site 1 "$zuvaro" devnet status --dir "$devnet" --wait >/dev/null
}

run_load() {
  local command=("$zuvaro" bench run --workload "$workload" --devnet "$devnet" --timeout 60s) flags=(--out "$output_directory")
  if [[ $clients == local ]]; then
    flags+=(--firms "${site_firms[1]}" --listen 10.200.0.1:7000)
    for site in "${sites[@]:1}"; do
      nsenter --target "${site_pids[site]}" --net "${command[@]}" --firms "${site_firms[site]}" --join 10.200.0.1:7000 &
      helper_pids+=($!)
    done
  fi
  run_at_site 1 "${command[@]}" "${flags[@]}"
}

"$zuvaro" bench generate --out "$workload" --seed "$seed" --validators "${VALIDATOR_COUNT:-80}" \
  --accounts "${ACCOUNT_COUNT:-100000}" --rate "${RATE:-15000}" --duration "${DURATION:-60}" >/dev/null
create_sites
place_firms
start_validators "$@"
run_load
if ! jq -e --argjson limit "$max_p99_ms" '.p99_ms != null and .p99_ms <= $limit' "$output_directory/summary.json" >/dev/null; then
  echo "p99 is above the limit of $max_p99_ms ms" >&2
  exit 1
fi
