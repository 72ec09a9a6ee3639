#!/usr/bin/env bash
# Upgrades a loaded devnet of release 0.2.0 by the steps in docs/runbooks.md, with the real binaries of both
# releases, and runs programs from the docs of 0.2.0 against the result. Needs the git history and Node.js.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly RELEASE_COMMIT=2ffb498 MODULE=github.com/zuvaro-exchange-union/zuvaro LOAD_ROW_COUNT=500
if ! git cat-file -e "$RELEASE_COMMIT^{commit}" 2>/dev/null; then
  echo "skipped: the git history lacks $RELEASE_COMMIT, the commit of release 0.2.0"
  exit 0
fi

work=$(mktemp -d)
old_source=$work/source devnet=$work/devnet old=$work/old/zuvaro new=$work/new/zuvaro
genesis=$devnet/genesis.json

clean_up() {
  local exit_status=$?
  touch "$work/stop-load"
  "$new" devnet down --dir "$devnet" >/dev/null 2>&1 || true
  wait
  cd /
  if ((exit_status == 0)); then rm -rf "$work"; else echo "FAILED; the files are in $work" >&2; fi
}
trap clean_up EXIT

fail_check() {
  echo "$*" >&2
  exit 1
}

# has_output PATTERN COMMAND... matches the command's output, whatever its exit status.
has_output() {
  output=$("${@:2}" 2>&1) || true
  grep -Eq -- "$1" <<<"$output"
}

expect_output() { has_output "$@" || fail_check "expected $1 from ${*:2}, got: $output"; }

wait_for_output() {
  local deadline=$((SECONDS + 90))
  until has_output "$@"; do
    ((SECONDS < deadline)) || fail_check "timeout while waiting for $1 from ${*:2}, got: $output"
    sleep 0.2
  done
}

# run_online BINARY ARGUMENT... runs a command against the devnet.
run_online() { "$@" --devnet "$devnet"; }

get_height() { { "$new" devnet status --dir "$devnet" || true; } 2>/dev/null | awk -v name="$1" '$1 == name { print $6 + 0 }'; }
compare_height() { (($(get_height "$1") + 0 >= $2)) && echo reached; }
wait_for_height() { wait_for_output reached compare_height "$@"; }

get_positions() { cut -d, -f1-4 "$1"; }
get_operator_url() { echo "http://$(sed -n '/^\[metrics\]/,$ s/^listen_address = .\(.*\).$/\1/p' "$devnet/nodes/$1/config.toml" | head -n 1)"; }
fetch_text() { node -e 'fetch(process.argv[1]).then(async (response) => console.log(response.status, await response.text()))' "$1"; }

# pay_from_nodejs VALIDATOR_INDEX REFERENCE pays 1.00 with the example of 0.2.0.
pay_from_nodejs() {
  local url
  url=$(grep -o 'http://[0-9.:]*' "$devnet/client.toml" | sed -n "$(($1 + 1))p")
  timeout 5 node "$old_source/examples/nodejs/pay.mjs" "$url" firm00 "$devnet/keys/firm00.key" 101 201 1.00 USD "$2" "$work/nodejs.json"
}

# run_load submits one file after another with 0.2.0, also during and after the upgrade. Each pays 5.00 to account 402.
run_load() {
  local number
  for ((number = 0; ; number++)); do
    [[ ! -e stop-load ]] || return 0
    seq "$LOAD_ROW_COUNT" | sed -e '1i debit_account,credit_account,amount,asset,reference' -e "s/.*/301,402,0.01,USD,load-$number-&/" >"load-$number.csv"
    timeout -k 2 5 "$old" transfer submit "load-$number.csv" --devnet "$devnet" >>load.log 2>&1 || true
  done
}

echo "== 1. Build both releases, and the program in the SDK guide of 0.2.0 against the new one"
mkdir -p "$old_source/cmd/equivocate" "$work/program"
git archive "$RELEASE_COMMIT" | tar -x -C "$old_source"
cp internal/testkit/processtest/testdata/upgrade/equivocate.go "$old_source/cmd/equivocate/"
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

echo "== 2. Give a 0.2.0 chain history, an archive, receipts, evidence and a pending group"
printf '%s\n' validator,firm,power v000,firm00,10 v001,firm01,10 v002,firm02,10 v003,firm03,10 v004,firm04,3 v005,firm05,2 v006,firm06,1 >validators.csv
"$old" devnet up --dir "$devnet" --validators-file validators.csv --block-interval 200ms --epoch-length 16 --reference-window 40 \
  --set consensus.snapshot_interval=10 --set index.statements=true --set archive.location=archive --set archive.segment_heights=10 \
  --set archive.snapshot_interval_heights=20 >/dev/null
{ cat "$old_source/examples/payments/payments.csv" && echo 101,201,7.00,USD,000123,; } >payments.csv
run_online "$old" transfer submit payments.csv --out first.csv --receipts old-receipts
old/equivocate "$devnet" v006 >votes.json
run_online "$old" evidence submit --votes votes.json --out old-evidence
group_id=$(run_online "$old" group post 201:101:3.00:USD --deadline 1h --reference trade --firm firm00 | sed -n 's/^Group: *//p')
wait_for_height v000 25

echo "== 3. The new binary explains itself before the vote, builds its index, and harms nothing"
advice="stop-for-upgrade protocol-2=HEIGHT"
"$new" devnet restart --dir "$devnet" v000
wait_for_output "the index is complete" cat "$devnet/nodes/v000/node.log"
expect_output "$advice" cat "$devnet/nodes/v000/node.log"
wait_for_output "$advice" "$new" status --home "$devnet/nodes/v000"
expect_output "^503 .*$advice" fetch_text "$(get_operator_url v000)/readyz"
"$old" devnet restart --dir "$devnet" v000
wait_for_output "^200" fetch_text "$(get_operator_url v000)/readyz"
! grep -E "rebuilding the index|unusable snapshot|no signer record|level=ERROR" "$devnet/nodes/v000/node.log" || fail_check "0.2.0 could not read all its files"

echo "== 4. Vote under load, while v005 is down"
"$old" devnet kill --dir "$devnet" v005
run_load &
stop_height=$(($(get_height v001) + 50))
"$old" governance propose --genesis "$genesis" --title upgrade --out proposal.json --stop-for-upgrade "protocol-2=$stop_height" >/dev/null
for firm in firm00 firm01 firm02 firm03; do
  "$old" governance sign proposal.json --firm "$firm" --key "$devnet/keys/$firm.key" --out "vote-$firm.json" >/dev/null
done
run_online "$old" governance submit vote-*.json --firm firm00 >/dev/null
wait_for_height v001 $((stop_height - 15))
sed 's/INV-/late-/; s/FX-77-/late-/; s/000123/late/' payments.csv >late.csv # Its references stay in the window across the stop.
run_online "$old" transfer submit late.csv --out late-first.csv >/dev/null
wait_for_height v001 $((stop_height - 1))
balance=$(run_online "$old" account get 101 --json | grep '"balance"')

echo "== 5. Replace the binaries at height $stop_height"
for name in v000 v001 v002 v003 v004 v006; do "$new" devnet restart --dir "$devnet" "$name"; done
wait_for_height v000 $((stop_height + 2))
touch stop-load

echo "== 6. Nothing is lost, and nothing is paid twice"
expect_repeats() {
  run_online "$new" transfer submit "$1" --out second.csv --receipts new-receipts >/dev/null
  [[ $(get_positions second.csv) == "$(get_positions "$2")" ]] || fail_check "the repeat of $1 has other outcomes"
}
expect_repeats late.csv late-first.csv
expect_repeats payments.csv first.csv
sed 's/000123/123/' payments.csv >saved.csv
expect_output '"123" is a lookalike of "000123"' run_online "$new" transfer submit saved.csv
expect_output "$balance" run_online "$new" account get 101 --json
wait
load_files=(load-*.csv)
awk 'NR == 1 || FNR > 1' "${load_files[@]}" >all-load.csv
run_online "$new" transfer submit all-load.csv --receipts new-receipts
expect_output "\"balance\": \"$((1000000 + ${#load_files[@]} * LOAD_ROW_COUNT / 100)).00\"" run_online "$new" account get 402 --json
expect_output "INV-1001" run_online "$new" account statement 101
expect_output "settled" run_online "$new" group approve "$group_id" --firm firm01
expect_output "v006" run_online "$new" evidence list
expect_output "^firm06 .* frozen" run_online "$new" governance status
expect_output "culprits_named" "$new" verify --genesis "$genesis" old-evidence/*.json --json
cp old-receipts/* new-receipts/
"$new" verify --genesis "$genesis" old-receipts >/dev/null
"$new" verify --genesis "$genesis" new-receipts | tail -n 3
[[ ! -e $devnet/nodes/v000/data/index/pebble ]] || fail_check "the old index was not deleted"

echo "== 7. A wiped node, and one that never saw the vote, catch up across the upgrade"
"$new" devnet kill --dir "$devnet" v004
"$new" devnet wipe --dir "$devnet" v004
"$new" devnet restart --dir "$devnet" v004 v005
height=$(get_height v000)
for name in v004 v005; do
  wait_for_height "$name" $((height + 5))
  wait_for_output "^200" fetch_text "$(get_operator_url "$name")/readyz"
done
for name in v004 v005; do wait_for_output '"status":"settled".*"is_repeat":(true|false)' pay_from_nodejs "${name#v00}" "via-$name"; done

echo "== 8. Programs from the docs of 0.2.0 work"
expect_output "is paid: true" program/pay
expect_output '"is_repeat":true' pay_from_nodejs 0 via-v004
expect_output '"verdict": "valid"' "$new" verify --genesis "$genesis" nodejs.json --json

echo "== 9. The archives verify across the upgrade"
for name in v000 v005; do
  wait_for_output "^valid: heights 1 to" "$new" archive verify --genesis "$genesis" "$devnet/nodes/$name/archive" --to-height $((stop_height + 20))
done
named_alarm='ALARM: Committed evidence names this validator." node=v006'
grep -qF "$named_alarm" "$devnet/nodes/v006/node.log" || fail_check "the convicted validator raised no alarm"
# The two nodes of step 7 backfill their history if they install a snapshot.
! grep "level=ERROR" "$devnet"/nodes/*/node.log | grep -vF "$named_alarm" | grep -v 'is backfilling them.* node=v00[45]$' || fail_check "a node logged an error"
"$new" devnet down --dir "$devnet" >/dev/null
PATH=$work/new:$PATH bash "$old_source/examples/nodejs/run.sh" | tail -n 1
