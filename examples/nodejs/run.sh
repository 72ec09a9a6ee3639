#!/usr/bin/env bash
# Signs and submits transfers over JSON from Node.js, and checks each result. Needs zuvaro and Node.js 20
# or later on PATH. See docs/integration.md.
set -euo pipefail

example_directory=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
devnet=$work/devnet
follower_pid=
trap '[[ -z $follower_pid ]] || { kill "$follower_pid" && wait "$follower_pid"; } || true
  zuvaro devnet down --dir "$devnet" >/dev/null 2>&1 || true; rm -rf "$work"' EXIT

# expect_output TEXT COMMAND... runs the command, whatever its exit status, and requires TEXT in its output.
expect_output() {
  local output
  output=$("${@:2}" 2>&1) || true
  echo "$output"
  if [[ $output != *"$1"* ]]; then
    echo "FAILED: expected $1" >&2
    exit 1
  fi
}

# pay_invoice AMOUNT REFERENCE [URLS] pays from account 101 of firm00 to account 201.
pay_invoice() {
  node "$example_directory/pay.mjs" "${3:-$own_url}" firm00 "$devnet/keys/firm00.key" 101 201 "$1" USD "$2" "$work/receipt.json"
}

is_ready() {
  node -e 'fetch(process.argv[1], { method: "POST", headers: { "Content-Type": "application/json" }, body: "{}" })
    .then((response) => response.json()).then((status) => process.exit(status.is_ready ? 0 : 1), () => process.exit(1))' "$1/zuvaro.v1.ChainService/GetStatus"
}

verify_receipt() { zuvaro verify --genesis "$devnet/genesis.json" "$work/receipt.json" --json; }

echo "== 1. Start four validators"
zuvaro devnet up --dir "$devnet" --block-interval 200ms
urls=$(grep -o 'http://[0-9.:]*' "$devnet/client.toml" | paste -s -d , -)
own_url=${urls%%,*}

echo "== 2. Pay an invoice, and verify the receipt offline"
expect_output '"status":"settled"' pay_invoice 1250.00 INV-2027-ü1
expect_output '"verdict": "valid"' verify_receipt

echo "== 3. Pay it again: the first outcome returns"
rm "$work/receipt.json"
expect_output '"is_repeat":true' pay_invoice 1250.00 INV-2027-ü1
expect_output '"verdict": "valid"' verify_receipt

echo "== 4. Another amount, a lookalike and other firms' nodes are refused, and a short account fails"
expect_output '"differing_field":"amount"' pay_invoice 1250.01 INV-2027-ü1
expect_output '"first_reference":"INV-2027-ü1"' pay_invoice 1250.00 inv-2027-u1
expect_output 'list only nodes of firm00' pay_invoice 1250.00 INV-2027-3 "$urls"
expect_output '"status":"insufficient_funds"' pay_invoice 99000000.00 INV-2027-2

echo "== 5. Exactly one payment has left the account"
expect_output '"balance": "998750.00"' zuvaro account get 101 --devnet "$devnet" --json

echo "== 6. Settle 500 transfers in batches of 10"
expect_output '500 transfers, 500 credited' node "$example_directory/benchmark.mjs" "$own_url" "$devnet/keys/firm00.key" 500 10 1

echo "== 7. A row that a posted group has paid is a repeat, and one that differs from the post is refused"
zuvaro group post 101:201:5.00:USD 102:201:6.00:USD 101:201:7.00:USD --deadline 1h --reference TRADE-1 --firm firm00 --devnet "$devnet"
expect_output '"is_repeat":true' pay_invoice 5.00 TRADE-1
expect_output '"is_repeat":true' pay_invoice 7.00 TRADE-1
expect_output '"status":"duplicate_reference","is_repeat":false,"differing_field":"amount"' pay_invoice 8.00 TRADE-1
zuvaro group post 201:101:5.00:USD --deadline 1h --reference TRADE-2 --firm firm00 --devnet "$devnet" || (($? == 3))
expect_output '"status":"duplicate_reference","is_repeat":false,"differing_field":"kind"' pay_invoice 5.00 TRADE-2
printf 'debit_account,credit_account,amount,asset,reference\n101,201,7.00,USD,TRADE-1\n' >"$work/row.csv"
zuvaro transfer submit "$work/row.csv" --devnet "$devnet"

echo "== 8. A follower does not say who operates it, so it is refused unless it is marked as an own one"
follower_address=127.0.0.2:${own_url##*:}
zuvaro follower init --home "$work/follower" --genesis "$devnet/genesis.json" --accounts-file "$devnet/accounts.bin" --node-key "$devnet/auditor.key" \
  --set "api.listen_address=$follower_address" --set peer.listen_address=127.0.0.1:0 --set metrics.listen_address=127.0.0.1:0
zuvaro node --home "$work/follower" 2>"$work/follower.log" &
follower_pid=$!
until is_ready "http://$follower_address"; do
  kill -0 "$follower_pid"
  sleep 0.2
done
expect_output 'is no current validator' pay_invoice 1.00 INV-2027-4 "http://$follower_address"
expect_output '"is_repeat":false' pay_invoice 1.00 INV-2027-4 "own=http://$follower_address"
expect_output 'list only nodes of firm00' pay_invoice 1.00 INV-2027-5 "own=${urls##*,}"

echo "== 9. A row waits for its funds, and both sides of a trade settle it once"
second_url=$(cut -d , -f 2 <<<"$urls")
expect_output 'Every result is as expected' node "$example_directory/instructions.mjs" "$own_url" "$second_url" "$devnet/keys" "$work/receipt.json"
expect_output '"verdict": "valid"' verify_receipt

echo "Every check passed."
