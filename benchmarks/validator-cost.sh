#!/usr/bin/env bash
# Measures a validator's CPU time for a transfer, and how its rate grows with its cores. It prints one line.
#
#   benchmarks/validator-cost.sh RATE [DEVNET INIT FLAGS]
#
# It needs Linux, jq, util-linux and BIN_DIRECTORY/zuvaro, and uses the cores of its affinity mask. The load has the last of them.
#
#   VALIDATOR_COUNT      default 4, in FIRM_COUNT 4 firms
#   CORES_PER_VALIDATOR  pins each validator to cores of its own; by default they share all but the load's
#   LOAD_CORE_COUNT      default 2; MAX_BATCH 50; DURATION 60; ACCOUNT_COUNT 1000000; SEED 1
#   LOAD_PORT            gives each firm a load process of its own; they meet at this port. One process offers at most about 900,000 a second
#   PREFILL_COUNT        references that execute before the measurement; default 0
#   BIN_DIRECTORY        default bin. GENERATOR is the zuvaro that writes the workload, for a release that has no UUID references
#   WORK_DIRECTORY       keeps the workloads, and the last run's output; by default it is temporary
set -euo pipefail

rate=${1:?usage: validator-cost.sh RATE [DEVNET INIT FLAGS]}
shift
zuvaro=$(realpath "${BIN_DIRECTORY:-bin}/zuvaro")
validator_count=${VALIDATOR_COUNT:-4} firm_count=${FIRM_COUNT:-4} duration=${DURATION:-60} account_count=${ACCOUNT_COUNT:-1000000} seed=${SEED:-1}
work_directory=${WORK_DIRECTORY:-$(mktemp -d)}
devnet=$work_directory/devnet output_directory=$work_directory/run
workload=$work_directory/workload-$firm_count-$account_count-$rate-$duration-$seed
mapfile -t cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }')
node_core_count=$((${#cores[@]} - ${LOAD_CORE_COUNT:-2}))
if ((node_core_count < 1 || node_core_count < validator_count * ${CORES_PER_VALIDATOR:-0})); then
  echo "the affinity mask leaves $node_core_count cores for $validator_count validators, expected more" >&2
  exit 2
fi

list_cores() { (IFS=,; echo "${cores[*]:$1:$2}"); }

stop_processes() {
  jobs -pr | xargs -r kill || true
  [[ ! -d $devnet ]] || "$zuvaro" devnet down --dir "$devnet" >/dev/null || true
  rm -rf "$devnet"
  [[ -n ${WORK_DIRECTORY:-} ]] || rm -rf "$work_directory"
}
trap stop_processes EXIT

start_validators() {
  awk -v validator_count="$validator_count" -v firm_count="$firm_count" 'BEGIN {
    print "validator,firm,power"
    for (number = 0; number < validator_count; number++) printf "v%03d,firm%02d,%d\n", number, number * firm_count / validator_count, 1100 - number
  }' >"$work_directory/validators.csv"
  "$zuvaro" devnet init --dir "$devnet" --validators-file "$work_directory/validators.csv" --accounts "$workload/accounts.csv" "$@" >/dev/null
  taskset -c "$(list_cores 0 "$node_core_count")" "$zuvaro" devnet up --dir "$devnet" ${CORES_PER_VALIDATOR:+--node-env "GOMAXPROCS=$CORES_PER_VALIDATOR"} >/dev/null
  [[ -n ${CORES_PER_VALIDATOR:-} ]] || return 0
  local first_core=0
  while read -r pid_file; do
    taskset -acp "$(list_cores "$first_core" "$CORES_PER_VALIDATOR")" "$(<"$pid_file")" >/dev/null
    first_core=$((first_core + CORES_PER_VALIDATOR))
  done < <(find "$devnet" -name node.pid | sort)
}

[[ -d $workload ]] ||
  "${GENERATOR:-$zuvaro}" bench generate --out "$workload" --seed "$seed" --validators "$firm_count" --accounts "$account_count" --rate "$rate" --duration "${duration}s" >/dev/null
rm -rf "$output_directory"
start_validators "$@"
run_load=(taskset -c "$(list_cores "$node_core_count" ${#cores[@]})" "$zuvaro" bench run --workload "$workload" --devnet "$devnet" --max-batch "${MAX_BATCH:-50}" --timeout 30s)
if [[ -n ${LOAD_PORT:-} ]]; then
  for ((firm = 1; firm < firm_count; firm++)); do
    "${run_load[@]}" --firms "$(printf firm%02d "$firm")" --join "127.0.0.1:$LOAD_PORT" >"$work_directory/bench-$firm.log" 2>&1 &
  done
  run_load+=(--firms firm00 --listen "127.0.0.1:$LOAD_PORT")
fi
# Rows that time out make the run exit with 1.
"${run_load[@]}" --out "$output_directory" ${PREFILL_COUNT:+--prefill "$PREFILL_COUNT"} >"$work_directory/bench.log" 2>&1 ||
  [[ -f $output_directory/summary.json ]] || { cat "$work_directory"/bench*.log >&2; exit 1; }
# Goodput counts the receipts from second 3 to the end of the load.
goodput=$(awk -F, -v duration="$duration" 'NR > 1 && $1 >= 3 && $1 < duration { sum += $3 } END { printf "%d", sum / (duration - 3) }' "$output_directory/timeline.csv")
jq -r --arg rate "$rate" --arg goodput "$goodput" 'def get_microseconds: . * 1e8 | round / 100;
  "offered \($rate)/s, goodput \($goodput)/s, p50 \(.p50_ms) ms, p99 \(.p99_ms) ms, \(.unknown_count) unknown, \(.transfers_per_signature) rows a signature; "
  + "a transfer takes \(.validator_cpu_seconds / .validator_count / .transfer_count | get_microseconds) µs of a validator "
  + "and \(.load_cpu_seconds / .transfer_count | get_microseconds) µs of the load; \(.max_validator_rss_bytes / 1e6 | round) MB; model check \(.model_check)"' \
  "$output_directory/summary.json"
jq -e '.model_check == "passed"' "$output_directory/summary.json" >/dev/null
