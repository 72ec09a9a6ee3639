#!/usr/bin/env bash
# Usage: rerun-actions.sh OLD_BINARY NEW_BINARY. .ci/upgrade.sh runs it.
# Executes the actions whose encoding protocol 3 changed on a chain in protocol 2, takes the chain to protocol 4, and runs them again.
set -euo pipefail
readonly old=$1 new=$2
work=$(mktemp -d)
readonly work devnet=$work/devnet
trap '"$new" devnet down --dir "$devnet" >/dev/null 2>&1; rm -rf "$work"' EXIT
cd "$work"

# expect_output TEXT COMMAND... requires exit status 0.
expect_output() {
  local output
  if ! output=$("${@:2}" 2>&1) || [[ $output != *"$1"* ]]; then
    echo "expected $1 from ${*:2}, got: $output" >&2
    exit 1
  fi
}

get_height() { { "$new" devnet status --dir "$devnet" || true; } 2>/dev/null | awk '$1 == "v000" { height = $6 } END { print height + 0 }'; }

wait_for_height() {
  local deadline=$((SECONDS + 120))
  until (($(get_height) >= $1)); do
    ((SECONDS < deadline)) || { echo "timeout while waiting for height $1" >&2 && exit 1; }
    sleep 0.2
  done
}

# write_proposal FILE OPTION... writes a proposal that the only firm has signed.
write_proposal() {
  "$old" governance propose --genesis "$devnet/genesis.json" --title "$1" --deadline 2100-01-01T00:00:00Z --out "$1" "${@:2}" >/dev/null
  "$old" governance sign "$1" --firm firm00 --key "$devnet/keys/firm00.key" >/dev/null
}

# vote_for_stop UPGRADE sets stop_height.
vote_for_stop() {
  stop_height=$(($(get_height) + 120))
  write_proposal "$1.json" --stop-for-upgrade "$1=$stop_height"
  expect_output Status "$old" governance submit "$1.json" --devnet "$devnet" --firm firm00
}

# run_actions BINARY TEXT THRESHOLD_OPTION...
run_actions() {
  expect_output "$2" "$1" validator rotate "$devnet/nodes/v000/validator.json" --reference rotation --devnet "$devnet" --firm firm00
  expect_output "$2" "$1" governance submit addition.json --reference addition --devnet "$devnet" --firm firm00
  expect_output "$2" "$1" firm set-threshold 500.00 USD --reference threshold --devnet "$devnet" --firm firm00 "${@:3}"
}

printf '%s\n' validator,firm,power v000,firm00,100 >validators.csv
"$old" devnet init --dir "$devnet" --validators-file validators.csv --block-interval 100ms --parameter bond_per_power=0 >/dev/null
find "$devnet" -name genesis.json -exec sed -i 's/"version": 3/"version": 2/' {} +
grep -q '"version": 2' "$devnet/genesis.json"
"$old" devnet up --dir "$devnet" >/dev/null
"$old" validator new-key --home "$devnet/nodes/v000" >/dev/null
"$old" validator init --home added --name added --firm firm00 --power 1 --address 127.0.0.1:1 >/dev/null
"$old" validator sign added/validator.json --key "$devnet/keys/firm00.key" >/dev/null
write_proposal addition.json --add-validator added/validator.json
run_actions "$old" Status --per-row

vote_for_stop protocol-3
wait_for_height $((stop_height + 1))
vote_for_stop protocol-4
"$new" devnet restart --dir "$devnet" --previous-binary "$old" v000 >/dev/null
wait_for_height $((stop_height + 1))
run_actions "$new" "by an earlier run"
