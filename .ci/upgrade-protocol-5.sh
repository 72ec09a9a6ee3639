#!/usr/bin/env bash
# Takes a loaded devnet of release 0.5.0 to protocol 5 by the steps in docs/runbooks.md, with the real binaries. Its clients stay
# those of 0.5.0. Needs Node.js and the git history.
# With the argument crash, the quorum is late, and all nodes are killed while they wait at the stop and again after it. With
# power-loss, they also lose their unsynced writes; that needs root, perl and mkfs.ext4.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly RELEASE_NAME=0.5.0 RELEASE_COMMIT=22a1c272 LOAD_ROW_COUNT=500 MAX_PAUSE_MS=30000
readonly FAULT=${1:-}
[[ $FAULT =~ ^(|crash|power-loss)$ ]] || { echo "unknown fault $FAULT, expected crash or power-loss" >&2 && exit 2; }
source .ci/upgrade-helpers.bash

mount_node_disk() { mount -o loop nodes.image "$devnet/nodes" && mounted_directory=$devnet/nodes; }

# create_node_disk moves the homes, which have never run, to a file system of their own.
create_node_disk() {
  truncate -s 2G nodes.image
  mkfs.ext4 -q -d "$devnet/nodes" nodes.image
  mount_node_disk
}

# crash_nodes kills all nodes. For a power loss, the ioctl is EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH.
crash_nodes() {
  "$new" devnet kill --dir "$devnet" v00{0..6}
  [[ $FAULT == power-loss ]] || return 0
  perl -e 'open(my $directory, "<", $ARGV[0]) or die $!; ioctl($directory, 0x8004587D, my $flags = pack("L", 2)) or die $!' "$devnet/nodes"
  umount "$devnet/nodes"
  mount_node_disk
}

# run_load submits one file after another. Each pays 5.00 to account 602. load-times has the time at which each was settled.
run_load() {
  local number
  for ((number = 0; ; number++)); do
    [[ ! -e stop-load ]] || return 0
    seq "$LOAD_ROW_COUNT" | sed -e '1i debit_account,credit_account,amount,asset,reference' -e "s/.*/502,602,0.01,USD,load-$number-&/" >"load-$number.csv"
    if timeout -k 2 30 "$old" transfer submit "load-$number.csv" --devnet "$devnet" >>load.log 2>&1; then date +%s%3N >>load-times; fi
  done
}

# check_pause NAME prints the longest time between two settled files since its last call, once two more have settled.
check_pause() {
  local expected_count=$(($(wc -l <load-times) + 2)) pause_ms
  wait_for_output . sed -n "${expected_count}p" load-times
  pause_ms=$(sed -n "${first_load_line:-1},${expected_count}p" load-times | awk 'NR > 1 && $1 - last > pause { pause = $1 - last } { last = $1 } END { print pause }')
  first_load_line=$expected_count
  echo "The longest pause $1 was $pause_ms ms."
  ((pause_ms < MAX_PAUSE_MS)) || fail_check "expected less than $MAX_PAUSE_MS ms"
}

run_as() { run_online "$old" "${@:2}" --firm "$1"; }
queue_file() { run_online "$old" transfer submit "$1" --queue --deadline "$deadline"; }
submit_cycle() {
  printf '%s\n' account,direction,amount,asset "$2,pay,$3,USD" "701,receive,$3,USD" '' >"$1.csv"
  run_as firm06 cycle submit "$1.csv" --reference "$1" --deadline "$deadline"
}

# post_side FIRM COUNTERPARTY TRADE_ID DEBIT_ACCOUNT AMOUNT posts a side that pays account 601.
post_side() {
  printf '%s\n' reference,trade_id,counterparty,debit_account,credit_account,amount,asset "side-$4,$3,$2,$4,601,$5,USD" '' >side.csv
  run_as "$1" trade post side.csv --deadline "$deadline"
}

grant_again() { run_online "$new" mandate grant "$1" --house firm06 --daily-cap 100.00 --expiry "$deadline" --firm firm04 --reference "AGAIN-$1"; }
post_desk_row() { run_as firm01 instruction post 214:601:23.00:USD --deadline "$deadline" --reference REVOKED-1 "$@"; }
restore_key() { run_online "$new" firm set-keys "$desk_key=submit" --firm firm01 --reference RESTORE-1; }
expect_balance() { wait_for_output "\"balance\": \"$2\"" run_online "$old" account get "$1" --json; }

echo "== 1. Build both releases"
mkdir -p "$old_source/cmd/equivocate"
git archive "$RELEASE_COMMIT" | tar -x -C "$old_source"
cp internal/testkit/processtest/testdata/upgrade/equivocate.go "$old_source/cmd/equivocate/"
go -C "$old_source" build -trimpath -o "$work/old/" ./cmd/zuvaro ./cmd/equivocate
go build -o "$work/new/" ./cmd/zuvaro
cd "$work"

echo "== 2. Give a 0.5.0 chain an archive that it prunes against, load, evidence, and open rows, trades and cycles"
printf '%s\n' validator,firm,power v000,firm00,10 v001,firm01,10 v002,firm02,10 v003,firm03,10 v004,firm04,3 v005,firm05,2 v006,firm06,1 >validators.csv
"$old" devnet init --dir "$devnet" ${BASE_PORT:+--base-port "$BASE_PORT"} --validators-file validators.csv --block-interval 200ms --epoch-length 16 \
  --reference-window 120 --set consensus.snapshot_interval=10 --set archive.location=archive --set archive.segment_heights=10 \
  --parameter evidence_max_age_heights=150 --parameter evidence_max_age_ms=2000 --set storage.log_segment_bytes=16384 \
  --set archive.retain_heights=20 --set archive.snapshot_interval_heights=20 --set 'completed_upgrades=["protocol-5"]' >/dev/null
[[ $FAULT != power-loss ]] || create_node_disk
"$old" devnet up --dir "$devnet" >/dev/null
touch load-times
run_load &
load_pid=$!
deadline=$(date -u -d '1 hour' +%FT%TZ)
run_as firm04 account open 510=USD 511=USD 512=USD 513=USD >/dev/null
write_payments waiting.csv 510,601,7.00,USD,WAITING-1
expect_output "^waiting" queue_file waiting.csv
expect_output "pending" post_side firm04 firm05 FX-1 511 11.00
expect_output "pending" post_side firm05 firm04 FX-1 511 11.00
expect_output "pending" post_side firm04 firm05 NØ-1 501 13.00
expect_output "pending" post_side firm05 firm04 NO-1 501 13.00
for account in 512 513; do
  run_as firm04 mandate grant "$account" --house firm06 --daily-cap 100.00 --expiry "$deadline" >/dev/null
  expect_output "is short" submit_cycle "CYCLE-$account" "$account" 17.00
done
run_as firm04 mandate revoke 513 --house firm06 >/dev/null
run_as firm04 firm set-threshold 10.00 EUR >/dev/null
write_payments unapproved.csv 503,603,19.00,EUR,UNAPPROVED-1
expect_output "^waiting" queue_file unapproved.csv
run_as firm04 firm set-threshold none EUR >/dev/null
old/equivocate "$devnet" v006 >votes.json
run_online "$old" evidence submit --votes votes.json --out old-evidence >/dev/null

echo "== 3. With nearly half of the power on this release, both are needed for each block of a settlement day"
expect_output 'PROBLEM: completed_upgrades has "protocol-5"' check_node v000
for name in v000 v001; do
  replace_binary "$name"
  wait_until_ready "$name"
done
PATH=$work/old:$PATH bash "$old_source/examples/settlement-day/run.sh" "$devnet" >settlement-day.log 2>&1 || fail_check "the settlement day failed: $(tail settlement-day.log)"
expect_output 'would revive a stopped cycle: "CYCLE-513"' grant_again 513
run_as firm01 account open 214=USD >/dev/null
desk_key=$("$old" key generate desk.key)
run_as firm01 firm set-keys "$desk_key=submit,read" >/dev/null
expect_output "pending" post_desk_row --key desk.key
run_as firm01 firm set-keys "$desk_key=none" >/dev/null
expect_output 'would revive an approval.*"REVOKED-1"' restore_key
for account in 511 512; do grant_again "$account" >/dev/null; done
check_pause "during the rolling replacement"

echo "== 4. The other half follows the advice of 0.5.0 at the stop. The chain passes it in protocol 4"
passed_height=$(($(get_height v001) + 40))
vote_for_stop "$old" protocol-5 "$passed_height"
for name in v000 v002; do wait_for_height "$name" $((passed_height + 3)); done
expect_output "in protocol 4.*ready for this release" echo "$(check_node v000 | paste -s)"
check_pause "at the stop without an upgraded quorum"

echo "== 5. A quorum upgrades, and passes a second stop while v004 and v005 are late. It crashes right afterwards"
early_names=(v002 v003)
[[ -z $FAULT ]] || early_names=(v002)
for name in "${early_names[@]}"; do
  replace_binary "$name"
  wait_until_ready "$name"
done
for name in v000 v001 v002 v003; do wait_for_output reached compare_pruned_height "$name" 10; done
check_pause "while the quorum upgraded"
stop_height=$(($(get_height v001) + 40))
vote_for_stop "$old" protocol-5-again "$stop_height"
if [[ -n $FAULT ]]; then
  wait_for_output "v003 \(not upgraded\)" get_status v000
  crash_nodes
  "$old" devnet restart --dir "$devnet" v004 v005
  replace_binary v000 v001 v002 v003
fi
wait_for_height v000 $((stop_height + 1))
check_pause "at the stop for protocol 5"
if [[ -n $FAULT ]]; then
  crash_nodes
  "$old" devnet restart --dir "$devnet" v004 v005
fi
replace_binary v000 v001 v002 v003
for name in v000 v001 v002 v003; do wait_until_ready "$name"; done
expect_output "in protocol 5" check_node v000
for name in v004 v005; do (($(get_height "$name") + 0 < stop_height)) || fail_check "0.5.0 has passed the stop on $name"; done

echo "== 6. One late node catches up across the stop, and the other installs a snapshot"
"$new" devnet kill --dir "$devnet" v005
"$new" devnet wipe --dir "$devnet" v005
replace_binary v004 v005
for name in v004 v005; do
  wait_for_height "$name" $((stop_height + 5))
  wait_until_ready "$name"
done
expect_output "installed a snapshot" read_log v005
touch stop-load

echo "== 7. What was open ends by the new rules. Nothing is lost, and nothing is paid twice"
expect_balance 603 1000019.00
expect_output "already_exists" run_as firm05 instruction post 511:601:11.00:USD --deadline "$deadline" --reference MIRROR-1
reviewed_id=$(run_as firm05 trade alleged | sed -n 's/.*, id //p')
run_online timeout 60 "$new" trade affirm "NO-1=$reviewed_id" --counterparty firm04 --firm firm05 --follow >/dev/null
grant_again 513 >/dev/null
restore_key >/dev/null
write_payments funding.csv 501,510,20.00,USD,FUNDING-1 501,511,20.00,USD,FUNDING-2 501,512,20.00,USD,FUNDING-3 501,513,20.00,USD,FUNDING-4 \
  501,214,30.00,USD,FUNDING-5
run_online "$old" transfer submit funding.csv --receipts receipts >/dev/null
expect_balance 601 1000031.00
expect_balance 701 1000017.00
expect_balance 513 20.00
expect_output "revoked" post_desk_row
expect_balance 214 30.00
expect_output "no_mandate" submit_cycle CYCLE-513 513 17.00
for file in waiting.csv unapproved.csv; do expect_output "^settled" queue_file "$file"; done
wait "$load_pid"
load_files=(load-*.csv)
awk 'NR == 1 || FNR > 1' "${load_files[@]}" >all-load.csv
run_online "$old" transfer submit all-load.csv >/dev/null
expect_balance 602 "$((1000000 + ${#load_files[@]} * LOAD_ROW_COUNT / 100)).00"
expect_output "^firm06 .* frozen" run_online "$new" governance status
for binary in "$old" "$new"; do
  "$binary" verify --genesis "$genesis" receipts >/dev/null
  expect_output "culprits_named" "$binary" verify --genesis "$genesis" old-evidence/*.json --json
done

echo "== 8. The archives verify across the upgrade, and no node has seen another state"
height=$(get_height v000)
for name in v000 v004; do
  wait_for_output "^valid: heights 1 to" "$new" archive verify --genesis "$genesis" "$devnet/nodes/$name/archive" --to-height "$height"
done
expect_output "format version is 2" "$old" archive verify --genesis "$genesis" "$devnet/nodes/v000/archive"
"$new" archive repair --genesis "$genesis" --from "$devnet/nodes/v004/archive" copied-archive >/dev/null 2>&1
expect_output "format version is 2" "$old" archive repair --genesis "$genesis" --from "$devnet/nodes/v000/archive" copied-archive
! grep -E 'consensus alarm|FORK ALARM|panic' "$devnet"/nodes/*/node.log || fail_check "a node logged an alarm"
