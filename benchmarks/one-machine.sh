#!/usr/bin/env bash
# Runs one benchmark of docs/performance.md on this machine and prints its figures.
#
#   benchmarks/one-machine.sh CASE SEED [FLAGS]
#
# CASE is steady, faults, burst, window, accounts, or the name of a zuvaro-testkit scenario. FLAGS go to
# `zuvaro bench run` or to the scenario. It needs jq, and the binaries in BIN_DIRECTORY (default: bin).
# The output files stay in OUTPUT_DIRECTORY (default: out/CASE-SEED), which must not exist.
set -euo pipefail

case_name=${1:?usage: one-machine.sh CASE SEED [FLAGS]}
seed=${2:?usage: one-machine.sh CASE SEED [FLAGS]}
shift 2
bin_directory=${BIN_DIRECTORY:-bin}
output_directory=${OUTPUT_DIRECTORY:-out/$case_name-$seed}
validator_count=${VALIDATOR_COUNT:-200}
workload_directory=$output_directory/workload
mkdir -p "$(dirname "$output_directory")"
mkdir "$output_directory"
trap 'rm -rf "$workload_directory"' EXIT

generate_workload() {
  "$bin_directory/zuvaro" bench generate --out "$workload_directory" --seed "$seed" \
    --validators "$validator_count" --accounts 1000000 --rate 15000 --duration 60 "$@" >/dev/null
}

# The generated rate peaks at 5, 25 and 45 s. The seed selects the validators.
write_faults() {
  local names killed_count=$((validator_count / 10)) killed wiped paused
  mapfile -t names < <(awk -F, -v seed="$seed" 'BEGIN { srand(seed) } NR > 1 { print rand(), $1 }' \
    "$workload_directory/validators.csv" | sort -g | cut -d' ' -f2)
  wiped=${names[0]} killed=${names[*]:1:killed_count} paused=${names[*]:1+killed_count:killed_count/2}
  cat >"$workload_directory/faults.csv" <<END
offset_ms,action,validators
25000,kill,$killed $wiped
27000,wipe,$wiped
35000,restart,$killed $wiped
45000,pause,$paused
52000,resume,$paused
END
}

# Prints the seconds from the last "starting" line of a log to the next line with the given message.
get_start_delay() {
  local log_path=$1 message=$2 times
  mapfile -t times < <(awk -v message="msg=$message" '
    $3 == "msg=starting" { first = $1; last = "" }
    $3 == message && last == "" { last = $1 }
    END { print substr(first, 6); if (last != "") print substr(last, 6) }' "$log_path" | date -f - +%s%3N)
  if ((${#times[@]} == 2)); then jq -n "(${times[1]} - ${times[0]}) / 1000"; else echo inf; fi
}

print_range() { sort -g | jq -Rrs --arg title "$1" 'split("\n")[:-1] | select(length > 0) | "\($title): \(first) to \(last) s (\(length) validators)"'; }

print_start_delays() {
  local log_path restarted=() wiped=()
  for log_path in "$output_directory"/logs/*.log; do
    if grep -q 'msg="no signer record' "$log_path"; then
      wiped+=("$(get_start_delay "$log_path" voting)")
    elif (($(grep -c 'msg=starting' "$log_path") > 1)); then
      restarted+=("$(get_start_delay "$log_path" voting)")
    fi
  done
  for log_path in "$output_directory"/logs/*.log; do get_start_delay "$log_path" started; done | print_range "Start-up"
  ((${#restarted[@]} == 0)) || printf '%s\n' "${restarted[@]}" | print_range "Restarted, until voting"
  ((${#wiped[@]} == 0)) || printf '%s\n' "${wiped[@]}" | print_range "Wiped, until voting"
}

# Rounds that pass while the processes start are not counted.
print_lost_rounds() {
  awk -v since="$(awk '$2 == "replaying" { print $1 }' "$output_directory/run.log")" '
    /msg="entered round"/ && substr($1, 17, 8) >= since && !isSeen[$6, $7]++ { count++ }
    END { print "Lost rounds:", count + 0 }' "$output_directory"/logs/*.log
}

run_workload() {
  local exit_status=0
  "$bin_directory/zuvaro" bench run --workload "$workload_directory" --out "$output_directory" "$@" \
    2>"$output_directory/run.log" || exit_status=$?
  ((exit_status == 0)) || tail -n 3 "$output_directory/run.log"
  print_start_delays
  print_lost_rounds
  return "$exit_status"
}

run_scenario() {
  local exit_status=0
  "$bin_directory/zuvaro-testkit" scenario "$case_name" --out "$output_directory/scenario" --seed "$seed" \
    --validators "$validator_count" --rate 15000 --enforce-targets "$@" 2>"$output_directory/run.log" || exit_status=$?
  ((exit_status == 0)) || tail -n 3 "$output_directory/run.log"
  return "$exit_status"
}

case $case_name in
  steady) generate_workload ;;
  faults) generate_workload && write_faults ;;
  burst) generate_workload --burst-rate 50000 --burst-start 20 --burst-duration 10 ;;
  window) generate_workload --duration 180 ;; # Fills the reference window.
  accounts) generate_workload --validators 4 --accounts 10000000 --duration 180 ;;
  *) run_scenario "$@"; exit ;;
esac
run_workload "$@"
