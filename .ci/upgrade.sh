#!/usr/bin/env bash
# Takes a loaded devnet of release 0.4.0 to protocols 4 and 5 by the steps in docs/runbooks.md, with the real binaries, and
# runs programs from the docs of that release against the result. Needs Node.js and the git history.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly RELEASE_NAME=0.4.0 RELEASE_COMMIT=026b7b8 MODULE=github.com/zuvaro-exchange-union/zuvaro LOAD_ROW_COUNT=500
source .ci/upgrade-helpers.bash

# pay_from_nodejs VALIDATOR_INDEX REFERENCE pays 1.00 for that validator's firm with the example of 0.4.0.
pay_from_nodejs() {
  local url
  url=$(grep -o 'http://[0-9.:]*' "$devnet/client.toml" | sed -n "$(($1 + 1))p")
  timeout 5 node "$old_source/examples/nodejs/pay.mjs" "$url" "firm0$1" "$devnet/keys/firm0$1.key" "$(($1 + 1))01" 201 1.00 USD "$2" "$work/nodejs.json"
}

# run_load submits one file after another with the earlier release, also during and after the upgrade. Each pays 5.00 to account 402.
run_load() {
  local number
  for ((number = 0; ; number++)); do
    [[ ! -e stop-load ]] || return 0
    seq "$LOAD_ROW_COUNT" | sed -e '1i debit_account,credit_account,amount,asset,reference' -e "s/.*/301,402,0.01,USD,load-$number-&/" >"load-$number.csv"
    timeout -k 2 5 "$old" transfer submit "load-$number.csv" --devnet "$devnet" >>load.log 2>&1 || true
  done
}

start_supervised() { replace_binary --previous-binary "$old" "$@"; }

# post_group BINARY REFERENCE posts a group in which firm00 pays 5.00 and firm01 pays 3.00.
post_group() { run_online "$1" group post 101:201:5.00:USD 201:101:3.00:USD --deadline "$group_deadline" --reference "$2" --firm firm00; }
get_group_id() { sed -n 's/^Group: *//p'; }

echo "== 1. Build both releases, and the program in the SDK guide of 0.4.0 against the new one"
mkdir -p "$old_source/cmd/equivocate" "$work/program"
git archive "$RELEASE_COMMIT" | tar -x -C "$old_source"
cp internal/testkit/processtest/testdata/upgrade/equivocate.go "$old_source/cmd/equivocate/"
cp internal/testkit/processtest/testdata/upgrade/rerun-actions.sh "$work/"
go -C "$old_source" build -trimpath -o "$work/old/" ./cmd/zuvaro ./cmd/equivocate
go build -o "$work/new/" ./cmd/zuvaro
get_guide_example() { awk -v number="$1" '/^```/ { is_inside = $0 == "```go" && ++count == number; next } is_inside' "$old_source/docs/sdk.md"; }
cat >"$work/program/main.go" <<GO
package main
import ("context"; "fmt"; "log"; "os"; "$MODULE/client"; "$MODULE/types"; "$MODULE/verify")
func main() { if err := pay(context.Background()); err != nil { log.Fatal(err) } }
func pay(ctx context.Context) error {
$(get_guide_example 1)
if err != nil { return err }
receiptFile := receipt
genesisOrCheckpointFile, err := os.ReadFile("devnet/genesis.json")
if err != nil { return err }
$(get_guide_example 3)
fmt.Println("is paid:", isPaid)
return err
}
GO
go build -o "$work/program/pay" "$work/program/main.go"
cd "$work"

echo "== 2. Give a 0.4.0 chain history, an archive that it prunes against, receipts and posted groups"
printf '%s\n' validator,firm,power v000,firm00,10 v001,firm01,10 v002,firm02,10 v003,firm03,10 v004,firm04,3 v005,firm05,2 v006,firm06,1 >validators.csv
"$old" devnet up --dir "$devnet" ${BASE_PORT:+--base-port "$BASE_PORT"} --validators-file validators.csv --block-interval 200ms --epoch-length 16 --reference-window 120 \
  --set consensus.snapshot_interval=10 --set index.statements=true --set archive.location=archive --set archive.segment_heights=10 \
  --parameter evidence_max_age_heights=150 --parameter evidence_max_age_ms=2000 --set storage.log_segment_bytes=16384 \
  --set archive.retain_heights=20 --set archive.snapshot_interval_heights=20 --set 'completed_upgrades=["protocol-4"]' >/dev/null
bash rerun-actions.sh "$old" "$new" & # It has a devnet of its own.
actions_pid=$!
{ cat "$old_source/examples/payments/payments.csv" && echo 101,201,7.00,USD,000123,; } >payments.csv
run_online "$old" transfer submit payments.csv --out first.csv --receipts old-receipts
group_deadline=$(date -u -d '1 hour' +%FT%TZ)
pending_groups=("$(post_group "$old" Trade-1 | get_group_id)")
run_online "$old" group approve "$(post_group "$old" Trade-2 | get_group_id)" --firm firm01 >/dev/null

echo "== 3. The check finds the entry in completed_upgrades, with which 0.4.0 passes a first stop in protocol 3"
expect_output 'PROBLEM: completed_upgrades has "protocol-4"' check_node v000
passed_height=$(($(get_height v001) + 60))
vote_for_stop "$old" protocol-4 "$passed_height"
wait_for_height v000 $((passed_height + 3))
for name in v000 v001 v002 v003 v004 v005; do
  wait_for_height "$name" $((passed_height + 1))
  check_node "$name" >check.log || fail_check "$name fails the check: $(cat check.log)"
done

echo "== 4. Alone, this release explains itself below the stop. With --previous-binary, the node votes"
replace_binary v000
wait_for_output "run release 0.4.0 .* protocol-4=HEIGHT" get_status v000
for name in v000 v001 v004; do
  start_supervised "$name"
  wait_until_ready "$name"
done
follower_port=$(node -e 'const server = require("net").createServer().listen(0, "127.0.0.2", () => { console.log(`${server.address().port}`); server.close() })')
"$new" follower init --home follower --genesis "$genesis" --accounts-file "$devnet/accounts.bin" --node-key "$devnet/auditor.key" \
  --set "peer.listen_address=127.0.0.2:$follower_port" --set "api.listen_address=127.0.0.3:$follower_port" \
  --set "metrics.listen_address=127.0.0.4:$follower_port" >/dev/null
wait_for_height v000 125 # A snapshot must be 100 heights ahead.
"$new" node --home follower --previous-binary "$old" >>follower.log 2>&1 &
follower_pid=$!
wait_for_output "^200" fetch_text "http://127.0.0.4:$follower_port/servingz"
expect_output "installed a snapshot" sed '/changing to the previous release/q' follower.log

echo "== 5. Add evidence, and vote under load. Nodes of 0.4.0 reach the stop from upgraded peers alone, and the chain waits for a quorum"
last_payment_height=$(tail -n +2 first.csv | cut -d, -f3 | sort -n | tail -n 1)
for name in v000 v001 v002 v003; do wait_for_output reached compare_pruned_height "$name" "$last_payment_height"; done
printf '%s\n' reference,trade_id,counterparty,debit_account,credit_account,amount,asset SELL-1,FX-1,firm02,201,301,1.00,USD '' >trades.csv
post_trade() { run_online "$new" trade post trades.csv --firm firm01 --deadline "$group_deadline"; }
expect_output "needs protocol 4" post_trade
# Pruning has waited for the evidence age. This offense is younger than that at the stop.
old/equivocate "$devnet" v006 >votes.json
run_online "$old" evidence submit --votes votes.json --out old-evidence
wait_for_output "ALARM: Committed evidence names this validator" read_log v006
"$old" devnet kill --dir "$devnet" v005 v006
run_load &
load_pid=$!
stop_height=$(($(get_height v001) + 100))
vote_for_stop "$old" protocol-4-again "$stop_height"
write_payments absent.csv 601,401,2.00,USD,000456
run_online "$new" transfer submit absent.csv --out absent-first.csv >/dev/null
sed 's/INV-/late-/; s/FX-77-/late-/; s/000123/Late/' payments.csv >late.csv # Its references stay in the window across the stop.
run_online "$old" transfer submit late.csv --out late-first.csv >/dev/null
pending_groups+=("$(post_group "$old" Trade-3 | get_group_id)")
mirrored_group=$(run_online "$old" group post 201:101:3.00:USD 101:201:5.00:USD --deadline "$(date -u -d '30 minutes' +%FT%TZ)" \
  --reference Mirror --firm firm01 | get_group_id)
balance=$(run_online "$old" account get 101 --json | grep '"balance"')
"$old" devnet kill --dir "$devnet" v003
for name in v000 v001 v004; do wait_for_output "^503 .*upgrading" fetch_text "$(get_operator_url "$name")/readyz"; done
"$old" devnet kill --dir "$devnet" v002
"$old" devnet wipe --dir "$devnet" v005
"$old" devnet restart --dir "$devnet" v003 v005
for name in v003 v005; do wait_for_output 'must list ."protocol-4-again"' get_status "$name"; done
expect_output "installed a snapshot" read_log v005
wait_for_output "v003 .not upgraded" get_status v000
(($(get_height v001) + 0 < stop_height)) || fail_check "the chain has passed its stop without an upgraded quorum"
replace_binary v002
wait_for_height v000 $((stop_height + 2))
touch stop-load
for name in v003 v005; do (($(get_height "$name") + 0 < stop_height)) || fail_check "0.4.0 has passed the stop on $name"; done
# If v005 has not yet backfilled below its snapshot, the new release starts with that gap.
has_inherited_gap=$(get_status v005 2>&1 | grep -c "This node lacks heights" || true)
"$new" devnet kill --dir "$devnet" v005
mv "$devnet/nodes/v005/node.log" v005-before.log
start_supervised v005

echo "== 6. Nothing is lost, and nothing is paid twice"
expect_repeats() {
  run_online "$new" transfer submit "$1" --out second.csv --receipts new-receipts >/dev/null
  [[ $(get_positions second.csv) == "$(get_positions "$2")" ]] || fail_check "the repeat of $1 has other outcomes"
}
expect_repeats late.csv late-first.csv
sed 's/Late/LATE/' late.csv >saved.csv
expect_output '"LATE" is a lookalike of "Late"' run_online "$new" transfer submit saved.csv
expect_used_groups() {
  for number in 3 2 1; do
    expect_output "by an earlier run" post_group "$new" "Trade-$number"
    write_payments row.csv "101,201,5.00,USD,trade-$number"
    expect_output "is a lookalike of .Trade-$number" run_online "$new" transfer submit row.csv
    [[ $output =~ "has the status "($1) || $number == 2 ]] || fail_check "expected the status $1 for Trade-$number, got: $output"
  done
}
expect_used_groups "applied|pending"
expect_repeats absent.csv absent-first.csv
sed 's/000456/456/' absent.csv >saved.csv
expect_output '"456" is a lookalike of "000456"' run_online "$new" transfer submit saved.csv
expect_repeats payments.csv first.csv
sed 's/000123/123/' payments.csv >saved.csv
expect_output '"123" is a lookalike of "000123"' run_online "$new" transfer submit saved.csv
expect_output "$balance" run_online "$new" account get 101 --json
wait "$load_pid"
wait "$actions_pid" || fail_check "an action of protocol 2 does not read as a repeat in protocol 4"
load_files=(load-*.csv)
awk 'NR == 1 || FNR > 1' "${load_files[@]}" >all-load.csv
run_online "$new" transfer submit all-load.csv --receipts new-receipts
expect_output "\"balance\": \"$((1000000 + ${#load_files[@]} * LOAD_ROW_COUNT / 100)).00\"" run_online "$new" account get 402 --json
expect_output "INV-1001" run_online "$new" account statement 101
expect_output "expired" run_online "$new" group approve "$mirrored_group" --firm firm00
expect_output "pending: unmatched" post_trade
for group_id in "${pending_groups[@]}"; do expect_output "settled" run_online "$new" group approve "$group_id" --firm firm01; done
expect_used_groups settled
# Each of two files has taken 12,057.00, and each of three groups 2.00.
expect_output '"balance": "975880.00"' run_online "$new" account get 101 --json
expect_output "v006" run_online "$new" evidence list
expect_output "^firm06 .* frozen" run_online "$new" governance status
expect_output "culprits_named" "$new" verify --genesis "$genesis" old-evidence/*.json --json
cp old-receipts/* new-receipts/
"$new" verify --genesis "$genesis" old-receipts >/dev/null
sed 's/INV-/new-/; s/FX-77-/new-/; s/000123/New/' payments.csv >new.csv
for _ in 1 2; do run_online "$new" transfer submit new.csv --receipts new-receipts >/dev/null; done
expect_output '"balance": "963823.00"' run_online "$new" account get 101 --json
"$new" verify --genesis "$genesis" new-receipts | tail -n 3

echo "== 7. The late nodes catch up across the upgrade, and a wiped one installs a snapshot"
"$new" devnet kill --dir "$devnet" v003 v004
mv "$devnet/nodes/v003/node.log" v003-before.log
"$new" devnet wipe --dir "$devnet" v004
replace_binary v003 v004
height=$(get_height v000)
for name in v003 v004 v005; do
  wait_for_height "$name" $((height + 5))
  wait_until_ready "$name"
  wait_for_output '"status":"settled".*"is_repeat":(true|false)' pay_from_nodejs "${name#v00}" "via-$name"
done
expect_output "installed a snapshot" cat "$devnet/nodes/v004/node.log"
compare_follower_height() { fetch_text "http://127.0.0.4:$follower_port/metrics" | awk -v height="$1" '$1 == "zuvaro_height" && $2 >= height { print "reached" }'; }
wait_for_output reached compare_follower_height "$height"
wait_for_output "^200" fetch_text "http://127.0.0.4:$follower_port/readyz"

echo "== 8. Programs from the docs of 0.4.0 work"
expect_output "is paid: true" program/pay
wait_for_output '"is_repeat":true' pay_from_nodejs 4 via-v004
expect_output '"verdict": "valid"' "$new" verify --genesis "$genesis" nodejs.json --json

echo "== 9. A further vote starts protocol 5 without a restart, and the archives verify across both upgrades"
stop_height=$(($(get_height v000) + 40))
vote_for_stop "$new" protocol-5 "$stop_height"
wait_for_output "in protocol 5" check_node v000
expect_repeats late.csv late-first.csv
for name in v000 v005; do
  wait_for_output "^valid: heights 1 to" "$new" archive verify --genesis "$genesis" "$devnet/nodes/$name/archive" --to-height $((stop_height + 20))
done
named_alarm='ALARM: Committed evidence names this validator." node=v006'
grep -qF "$named_alarm" "$devnet/nodes/v006/node.log" || fail_check "the convicted validator raised no alarm"
# A snapshot leaves a gap in the history, for which a node must raise one alarm until it has backfilled it. It is ready only then.
for name in v000 v001 v002 v003 v004 v005; do
  if grep -qF "is backfilling them" "$devnet/nodes/$name/node.log"; then wait_until_ready "$name"; fi
done
awk -v named_alarm="$named_alarm" -v has_inherited_gap="$has_inherited_gap" '
  FNR == 1 { has_gap = has_inherited_gap && FILENAME ~ /v005.node.log$/ }
  /installing a snapshot/ { has_gap = 1 }
  has_gap && /ALARM: This node lacks heights, and is backfilling them/ { has_gap = 0; next }
  /level=ERROR/ && !index($0, named_alarm) { print; has_error = 1 }
  END { exit has_error }' "$devnet"/nodes/*/node.log || fail_check "a node logged an error"
"$new" devnet down --dir "$devnet" >/dev/null
PATH=$work/new:$PATH bash "$old_source/examples/nodejs/run.sh" | tail -n 1
