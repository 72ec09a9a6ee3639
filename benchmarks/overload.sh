#!/usr/bin/env bash
# Measures goodput, latency and memory around a cluster's capacity, and prints a line for each case.
#
#   benchmarks/overload.sh [CLUSTER/LOAD...]
#
# Without arguments it runs the cases of docs/performance.md. A case takes six cores of the affinity mask, four for the validators
# and two for the load, and cases run side by side. It needs Linux, Go, jq, util-linux and BIN_DIRECTORY/zuvaro.
#
#   CLUSTER  rows1, rows50  16 validators, with 1 or 50 rows a signature
#            links          as rows50, on four emulated machines with uplinks of 10 Mbit/s; needs root and iproute2
#            slow           as rows1, whose capacity it uses; four validators share a core, and are stopped half of the time
#            pinned         4 validators with a core each, and 1 row a signature; only for the load flood
#   LOAD     capacity       finds the highest rate at which a run of 12 s has a p99 of at most 3 s; other loads do that first
#            all2, all5     2 or 5 times the capacity for 15 s, from all firms but one quiet firm, and then a tenth of it
#            one2, one5     the same, with 95% of the rows from one firm
#            cold, step     60% of the capacity, from the start or after a fifth of that
#            flood          an overload, beside status queries, reruns and reads in turn
#
#   BIN_DIRECTORY   default bin. GENERATOR is the zuvaro that writes the workloads, for an older release
#   WORK_DIRECTORY  keeps the capacities, and each case's summary and timeline; by default it is temporary
#   BASE_PORT       default 7400; each six cores take 48 ports
set -euo pipefail
shopt -s inherit_errexit

readonly overload_start=4 overload_seconds=15
zuvaro=$(realpath "${BIN_DIRECTORY:-bin}/zuvaro")
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')

list_cores() { (IFS=,; echo "${cores[*]:$1:$2}"); }

get_capacity_cluster() { if [[ $1 == slow || $1 == pinned ]]; then echo rows1; else echo "$1"; fi; }

stop_cluster() {
  kill "${helper_pids[@]}" 2>/dev/null || true
  wait "${helper_pids[@]}" 2>/dev/null || true
  helper_pids=()
  [[ ! -d devnet ]] || "$zuvaro" devnet down --dir devnet >/dev/null || true
  rm -rf devnet workload run/results.csv
}

list_node_pids() { for name in "$@"; do cat "$(find devnet -path "*/$name/node.pid")"; done; }

wait_until() {
  for _ in {1..200}; do "$@" &>/dev/null && return; sleep 0.05; done
  echo "timeout after 10 s: $*" >&2
  return 1
}

has_own_namespace() { local name && name=$(readlink "/proc/$1/ns/net") && [[ $name != $(readlink /proc/self/ns/net) ]]; }

# Each machine is a network namespace, 40 ms from the others through wanswitch. The load has a direct link to each.
start_machines() {
  local hosts=() start_pids=() machine pid
  taskset -c "$(list_cores 4 2)" "$WORK_DIRECTORY/wanswitch" -network regional &
  helper_pids+=($!)
  wait_until ip link show site4
  for index in {0..15}; do hosts+=("10.200.0.$((1 + index % 4))"); done
  "$zuvaro" devnet init --dir devnet --public-metrics --hosts "$(IFS=,; echo "${hosts[*]}")" "$@" >/dev/null
  for machine in 1 2 3 4; do
    unshare --net sleep infinity &
    pid=$! helper_pids+=($!)
    wait_until has_own_namespace "$pid"
    ip link set "site$machine" netns "$pid"
    ip link add name "machine$pid" up type veth peer name load netns "$pid"
    ip address add 10.201.0.1/32 dev "machine$pid"
    ip route replace "10.200.0.$machine" dev "machine$pid"
    nsenter --target "$pid" --net sh -ec "for device in lo load site$machine; do ip link set \$device up; done
      ip address add 10.200.0.$machine/32 dev site$machine
      ip route add 10.200.0.0/24 dev site$machine congctl lock cubic
      ip route add 10.201.0.1 dev load
      tc qdisc add dev site$machine root tbf rate 10mbit burst 32kb latency 50ms"
    nsenter --target "$pid" --net taskset -c "$(list_cores 0 4)" "$zuvaro" devnet up --dir devnet --host "10.200.0.$machine" >/dev/null &
    start_pids+=($!)
  done
  for pid in "${start_pids[@]}"; do wait "$pid"; done
  "$zuvaro" devnet status --dir devnet --wait >/dev/null
}

# stop_periodically PID... stops the processes for 50 ms of every 100 ms.
stop_periodically() {
  # shellcheck disable=SC2064 # The arguments are expanded now.
  trap "kill -CONT $*; exit" TERM
  while kill -STOP "$@" && sleep 0.05 && kill -CONT "$@"; do sleep 0.05; done
}

start_cluster() {
  local flags=(--validators-file workload/validators.csv --accounts workload/accounts.csv --base-port "$BASE_PORT") pids
  case $cluster in
    links) start_machines "${flags[@]}" ;;
    slow)
      taskset -c "$(list_cores 0 3)" "$zuvaro" devnet up --dir devnet "${flags[@]}" >/dev/null
      mapfile -t pids < <(list_node_pids v001 v005 v009 v013)
      for pid in "${pids[@]}"; do taskset -acp "${cores[3]}" "$pid" >/dev/null; done
      stop_periodically "${pids[@]}" &
      helper_pids+=($!)
      ;;
    pinned)
      taskset -c "$(list_cores 0 4)" "$zuvaro" devnet up --dir devnet "${flags[@]}" --node-env GOMAXPROCS=1 >/dev/null
      for index in 0 1 2 3; do taskset -acp "${cores[index]}" "$(list_node_pids "v00$index")" >/dev/null; done
      ;;
    *) taskset -c "$(list_cores 0 4)" "$zuvaro" devnet up --dir devnet "${flags[@]}" >/dev/null ;;
  esac
}

# start_load GENERATE_FLAGS... starts a new cluster and its load, and returns when the first row is due.
start_load() {
  local validator_count=16 max_batch=1
  [[ $cluster != pinned ]] || validator_count=4
  [[ $cluster != rows50 && $cluster != links ]] || max_batch=50
  "${GENERATOR:-$zuvaro}" bench generate --out workload --validators "$validator_count" --accounts 20000 "$@" >/dev/null
  start_cluster
  rm -rf run && : >bench.log
  taskset -c "$(list_cores 4 2)" "$zuvaro" bench run --workload workload --devnet devnet --out run --max-batch "$max_batch" >>bench.log 2>&1 &
  load_pid=$!
  until grep -q replaying bench.log || ! kill -0 "$load_pid" 2>/dev/null; do sleep 0.05; done
}

finish_load() {
  # Rows that time out make the run exit with 1.
  wait "$load_pid" || [[ -f run/summary.json ]] || { cat bench.log >&2; exit 1; }
  stop_cluster
}

# get_goodput FIRST END prints the receipts a second, from second FIRST until second END.
get_goodput() { awk -F, -v first="$1" -v end="$2" 'NR > 1 && $1 >= first && $1 < end { sum += $3 } END { printf "%d", sum / (end - first) }' run/timeline.csv; }

# get_worst_p99 FILE COLUMN CONDITION prints the highest latency of the rows that meet CONDITION, in seconds.
get_worst_p99() {
  awk -F, "NR > 1 && ($3)"' { value = $'"$2"'; if (value == "inf") is_infinite = 1; else if (value > worst) worst = value }
    END { if (is_infinite) printf "inf"; else if (worst) printf "%.2f", worst / 1000; else printf "none" }' "run/$1"
}

print_result() {
  jq -r --arg text "$cluster/$load: $1" '"\($text); \(.max_validator_rss_bytes / 1e6 | round) MB; \(.unknown_count) unknown; \(.model_check)"' run/summary.json
  jq -e '.model_check == "passed"' run/summary.json >/dev/null
}

# find_capacity moves the rate by a factor of 1.5 until it has passed the capacity, and then bisects twice, to 11%.
find_capacity() {
  local low=0 high=0 rate
  case $cluster in rows1) rate=12000 ;; rows50) rate=80000 ;; *) rate=7000 ;; esac
  while ((low == 0 || high == 0 || high * 100 > low * 112)); do
    ((rate >= 100)) || { echo "$cluster: no rate of at least 100 rows a second has a p99 of at most 3 s" >&2; exit 1; }
    start_load --rate "$rate" --duration 12s
    # A run that is still going after 20 s has failed, and its backlog is not awaited.
    timeout 20 tail --pid "$load_pid" --sleep-interval 0.1 -f /dev/null || kill "$load_pid"
    wait "$load_pid" || true
    stop_cluster
    # A run that was ended during its check has a failed one too, but its last rows were late.
    if jq -e '.max_ms != null and .max_ms <= 3000 and .model_check != "passed"' run/summary.json &>/dev/null; then cat bench.log >&2; exit 1; fi
    if jq -e '.p99_ms != null and .p99_ms <= 3000 and .model_check == "passed"' run/summary.json &>/dev/null; then low=$rate; else high=$rate; fi
    rate=$(awk -v low="$low" -v high="$high" 'BEGIN { printf "%d", !high ? low * 1.5 : !low ? high / 1.5 : sqrt(low * high) }')
  done
  echo "$low" >"$WORK_DIRECTORY/$cluster.capacity"
  echo "$cluster/capacity: $low a second"
}

measure_overload() {
  local factor=${load: -1} share_flags=(--last-firm-share 0.001) is_quiet='$1 == "firm15"' end=$((overload_start + overload_seconds)) goodput drain_second
  [[ $load != one* ]] || share_flags=(--top-firm-share 0.95) is_quiet='$1 != "firm00"'
  # A group waits for the backlog of any of its firms, so there are none. The duration lets a chain at 90% of its capacity drain.
  start_load --rate $((capacity / 10)) --duration $((end + (factor * 10 - 9) * overload_seconds / 8 + 10))s --group-share 0 "${share_flags[@]}" \
    --burst-rate $((factor * capacity)) --burst-start "${overload_start}s" --burst-duration "${overload_seconds}s"
  finish_load
  # The backlog has drained once all rows of the overload have their receipts.
  drain_second=$(awk -F, -v end="$end" 'NR > 1 && $1 < end && $1 + 1 + $6 / 1000 > last { last = $1 + 1 + $6 / 1000 } END { printf "%d", last }' run/timeline.csv)
  goodput=$(get_goodput $((overload_start + 1)) $((end + 1)))
  print_result "goodput $((100 * goodput / capacity))%; quiet p99 $(get_worst_p99 firms.csv 4 "$is_quiet") s; drained at $drain_second s, 5 s later p99 $(
    get_worst_p99 timeline.csv 5 "\$1 >= $drain_second + 5") s"
}

measure_step() {
  local rate=$((capacity * 6 / 10))
  if [[ $load == cold ]]; then
    start_load --rate "$rate" --duration 15s
  else
    start_load --rate $((rate / 5)) --duration 20s --burst-rate "$rate" --burst-start 5s --burst-duration 15s
  fi
  finish_load
  print_result "p99 $(jq '.p99_ms // infinite | . / 10 | round / 100' run/summary.json) s; worst firm $(get_worst_p99 firms.csv 4 1) s, worst second $(
    get_worst_p99 timeline.csv 5 1) s"
}

# measure_flood compares the goodput during each flood with that of the 8 s before the first and after the last.
measure_flood() {
  local kinds=(status rerun read) call_rates=() text baseline index
  start_load --rate $((capacity * 10)) --duration 25s --group-share 0 --failure-share 0
  sleep 14
  for kind in "${kinds[@]}"; do
    call_rates+=("$(taskset -c "${FLOOD_CORES:-$(list_cores 4 2)}" "$WORK_DIRECTORY/apiflood" -devnet devnet -workload workload -kind "$kind" -duration 9s)")
  done
  finish_load
  baseline=$((($(get_goodput 6 14) + $(get_goodput 43 51)) / 2))
  text="goodput $baseline"
  for index in "${!kinds[@]}"; do
    text+=", $((100 * $(get_goodput $((15 + 9 * index)) $((23 + 9 * index))) / baseline))% with ${call_rates[index]} ${kinds[index]}/s"
  done
  print_result "$text"
}

# run_case CLUSTER/LOAD runs on the six cores of the affinity mask.
run_case() {
  cluster=${1%/*} load=${1#*/} helper_pids=()
  [[ $cluster != links || -n ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$1"
  mkdir -p "$WORK_DIRECTORY/$cluster-$load"
  cd "$WORK_DIRECTORY/$cluster-$load"
  trap 'kill "${load_pid:-}" 2>/dev/null || true; stop_cluster' EXIT
  [[ $load == capacity ]] || capacity=$(<"$WORK_DIRECTORY/$(get_capacity_cluster "$cluster").capacity")
  case $load in
    capacity) find_capacity ;;
    all? | one?) measure_overload ;;
    cold | step) measure_step ;;
    flood) measure_flood ;;
  esac
}

# run_cases CASE... gives each case to the first six cores that are free. The cores beyond the last six run the floods.
run_cases() {
  local claim_directory lane lane_count=$((${#cores[@]} / 6)) lane_pids=() exit_code=0
  claim_directory=$(mktemp -d -p "$WORK_DIRECTORY")
  for ((lane = 0; lane < lane_count; lane++)); do
    (
      for index in $(seq $#); do
        ! mkdir "$claim_directory/$index" 2>/dev/null ||
          IS_CASE_PROCESS=1 BASE_PORT=$((${BASE_PORT:-7400} + 48 * lane)) FLOOD_CORES=$(list_cores $((6 * lane_count)) 6) \
            taskset -c "$(list_cores $((6 * lane)) 6)" "$0" "${!index}" || { echo "${!index}: failed"; exit_code=1; }
      done
      exit "$exit_code"
    ) &
    lane_pids+=($!)
  done
  for pid in "${lane_pids[@]}"; do wait "$pid" || exit_code=1; done
  rm -r "$claim_directory"
  return "$exit_code"
}

if [[ -n ${IS_CASE_PROCESS:-} ]]; then
  run_case "$1"
  exit
fi
((${#cores[@]} >= 6)) || { echo "the affinity mask has ${#cores[@]} cores, expected at least 6" >&2; exit 2; }
(($# > 0)) || set -- {rows50,rows1}/all5 pinned/flood {links,rows50,rows1,slow}/all2 {rows50,rows1}/one2 {rows50,rows1}/{step,cold} {links,slow}/cold
if [[ -z ${WORK_DIRECTORY:-} ]]; then
  WORK_DIRECTORY=$(mktemp -d)
  trap 'rm -rf "$WORK_DIRECTORY"' EXIT
fi
mkdir -p "$WORK_DIRECTORY"
WORK_DIRECTORY=$(realpath "$WORK_DIRECTORY")
export WORK_DIRECTORY
searches=() measurements=()
for name in "$@"; do
  [[ $name =~ ^((rows1|rows50|links)/capacity|(rows1|rows50|links|slow)/((all|one)[25]|cold|step)|pinned/flood)$ ]] ||
    { echo "case is $name, expected CLUSTER/LOAD as in the header of $0" >&2; exit 2; }
  cluster=$(get_capacity_cluster "${name%/*}")
  [[ -f $WORK_DIRECTORY/$cluster.capacity || " ${searches[*]} " == *" $cluster/capacity "* ]] || searches+=("$cluster/capacity")
  [[ $name == */capacity ]] || measurements+=("$name")
done
go build -C "$(dirname "$0")" -o "$WORK_DIRECTORY/" ../internal/testkit/apiflood ./wanswitch
run_cases "${searches[@]}"
run_cases "${measurements[@]}"
