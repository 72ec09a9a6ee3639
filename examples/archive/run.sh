#!/usr/bin/env bash
# Settles payments, archives and prunes them, gets and verifies a receipt for a pruned transfer, rebuilds
# a node from its archive, and shows that damage is named and repaired. Needs zuvaro on PATH. See docs/storage.md.
set -euo pipefail

payments=$(cd "$(dirname "$0")/../payments" && pwd)/payments.csv
work=$(mktemp -d)
devnet=$work/devnet
home=$devnet/nodes/v000
genesis=$devnet/genesis.json
trap 'zuvaro devnet down --dir "$devnet" >/dev/null 2>&1 || true; rm -rf "$work"' EXIT

fail_example() {
  echo "FAILED: $*" >&2
  tail -n 20 "$home/node.log" >&2 || true
  exit 1
}

# wait_until DESCRIPTION COMMAND... repeats the command until it succeeds.
wait_until() {
  local deadline=$((SECONDS + 90))
  until "${@:2}"; do
    ((SECONDS < deadline)) || fail_example "timeout while waiting until $1"
    sleep 0.2
  done
}

# get_field NAME prints a field of the indented JSON object on standard input.
get_field() { sed -n "s/^  \"$1\": \"\{0,1\}\([^\",]*\).*/\1/p"; }

get_balance() { zuvaro account get 101 --devnet "$devnet" --json | get_field balance; }

# get_positions FILE prints the row, status, height and index of a results file.
get_positions() { cut -d, -f1-4 "$1"; }

is_pruned_on_every_node() {
  local node_home pruned_height
  for node_home in "$devnet"/nodes/*; do
    pruned_height=$(sed -n 's/.*msg="pruned the block log".* last_height=\([0-9]*\).*/\1/p' "$node_home/node.log" | tail -n 1)
    ((${pruned_height:-0} >= $1)) || return 1
    ! compgen -G "$node_home/data/log/0000000001-*" >/dev/null || return 1
  done
}

has_v000_height() {
  [[ $({ zuvaro devnet status --dir "$devnet" || true; } 2>/dev/null | awk '$1 == "v000" { print $6 }') == "$1" ]]
}

# expect_invalid ARCHIVE HEIGHT OBJECT checks that verification names the height and the object.
expect_invalid() {
  local output exit_status=0
  output=$(zuvaro archive verify --genesis "$genesis" "$1") || exit_status=$?
  echo "$output"
  [[ $exit_status == 1 && $output == "invalid: height $2: $3: "* ]] || fail_example "expected height $2 and $3 to be named"
}

echo "== 1. Start four validators that archive every 10 heights and keep 20 on disk"
# Pruning also waits for evidence to expire and for a snapshot, so those intervals are short too.
# The validators keep all statements, because this cluster has no follower.
zuvaro devnet up --dir "$devnet" --block-interval 100ms --epoch-length 16 --reference-window 40 \
  --parameter evidence_max_age_heights=20 --parameter evidence_max_age_ms=2000 \
  --set consensus.snapshot_interval=10 --set storage.log_segment_bytes=16384 \
  --set archive.location=archive --set archive.segment_heights=10 \
  --set archive.snapshot_interval_heights=20 --set archive.retain_heights=20 --set index.prune_statements=false

echo "== 2. Settle the payments"
zuvaro transfer submit "$payments" --devnet "$devnet" --out "$work/first.csv"
[[ $(grep -c ',settled,' "$work/first.csv") == 4 ]] || fail_example "expected four settled rows"
balance=$(get_balance)
[[ -n $balance ]] || fail_example "account 101 has no balance"
last_payment_height=$(tail -n +2 "$work/first.csv" | cut -d, -f3 | sort -n | tail -n 1)

echo "== 3. Wait until every node has pruned height $last_payment_height and deleted its first log file"
wait_until "the payments are pruned" is_pruned_on_every_node "$last_payment_height"
zuvaro devnet down --dir "$devnet" # The restart empties every cache.
zuvaro devnet up --dir "$devnet"

echo "== 4. Submit the file again: nothing is paid twice, and the receipts come from the archive"
zuvaro transfer submit "$payments" --devnet "$devnet" --out "$work/second.csv" --receipts "$work/receipts"
[[ $(get_positions "$work/second.csv") == "$(get_positions "$work/first.csv")" ]] || fail_example "the repeat has other outcomes"
[[ $(get_balance) == "$balance" ]] || fail_example "the repeat changed a balance"
zuvaro transfer get --firm firm00 --reference INV-1001 --receipt "$work/receipts/by-reference.json" --devnet "$devnet"
zuvaro account get 101 --height "$last_payment_height" --proof "$work/receipts/balance.json" --devnet "$devnet" --json >"$work/balance.json"
[[ $(get_field balance <"$work/balance.json") == "$balance" ]] || fail_example "the balance at the pruned height differs"
[[ $(zuvaro account statement 101 --devnet "$devnet" | grep -c ',debit,') == 2 ]] || fail_example "the statement lacks a pruned debit"
[[ $(zuvaro feed --firm firm00 --devnet "$devnet" | grep -c ',debit,') == 2 ]] || fail_example "the feed lacks a pruned debit"
zuvaro devnet down --dir "$devnet"

echo "== 5. Verify the receipts and the archive offline"
for receipt in "$work"/receipts/*.json; do
  [[ $(zuvaro verify --genesis "$genesis" "$receipt" --json | get_field verdict) == valid ]] || fail_example "$receipt is not valid"
done
zuvaro archive verify --genesis "$genesis" "$home/archive" --json | tee "$work/verdict.json"
[[ $(get_field verdict <"$work/verdict.json") == valid ]] || fail_example "the archive is not valid"
(($(get_field transfer_count <"$work/verdict.json") >= 4)) || fail_example "the archive lacks the payments"
archived_height=$(get_field last_height <"$work/verdict.json")

echo "== 6. Rebuild v000 from its archive, while every other node is down"
rm -r "$home/data" "$home/accounts.bin"
# A restore also takes a segment that the node had written, but not yet listed in the manifest, when it stopped.
zuvaro archive restore --home "$home" | tee "$work/restore.txt"
restored_height=$(sed -n 's/^restored heights [0-9]* to \([0-9]*\) .*/\1/p' "$work/restore.txt")
((${restored_height:-0} >= archived_height)) || fail_example "the restore ends below height $archived_height"
zuvaro devnet restart --dir "$devnet" v000
wait_until "v000 reports height $restored_height" has_v000_height "$restored_height"

echo "== 7. Let it rejoin, and ask again"
zuvaro devnet up --dir "$devnet"
zuvaro transfer submit "$payments" --devnet "$devnet" --out "$work/third.csv"
[[ $(get_positions "$work/third.csv") == "$(get_positions "$work/first.csv")" ]] || fail_example "the outcomes changed after the restore"
[[ $(get_balance) == "$balance" ]] || fail_example "a balance changed after the restore"
zuvaro devnet down --dir "$devnet"

echo "== 8. Damage a copy of the archive"
segment=segments/0000000000000011-0000000000000020.segment
cp -r "$home/archive" "$work/copy"
byte=$(od -An -tu1 -j 200 -N 1 "$work/copy/$segment")
printf '%b' "\\x$(printf %02x $((byte ^ 1)))" | dd of="$work/copy/$segment" bs=1 seek=200 conv=notrunc 2>/dev/null
expect_invalid "$work/copy" 11 "$segment"
rm "$work/copy/$segment"
expect_invalid "$work/copy" 11 "$segment"

echo "== 9. Repair the copy from another firm's archive"
zuvaro archive repair --genesis "$genesis" --from "$devnet/nodes/v001/archive" "$work/copy"
zuvaro archive verify --genesis "$genesis" "$work/copy"

echo "Every check passed."
