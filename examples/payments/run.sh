#!/usr/bin/env bash
# Settles a payment file as a desk saved it, runs the clean form of the same file, which pays nothing
# again, and verifies a receipt offline. Needs zuvaro on PATH. See docs/payment-files.md.
set -euo pipefail
cd "$(dirname "$0")"

work=$(mktemp -d)
devnet=$work/devnet
trap 'zuvaro devnet down --dir "$devnet" >/dev/null 2>&1 || true; rm -rf "$work"' EXIT

zuvaro devnet up --dir "$devnet"
zuvaro transfer submit spreadsheet.csv --devnet "$devnet" --dry-run
zuvaro transfer submit spreadsheet.csv --devnet "$devnet" --receipts "$work/receipts"
zuvaro transfer submit payments.csv --devnet "$devnet" --out "$work/results.csv"
zuvaro account get 201 --devnet "$devnet" --json | grep '"balance": "1001250.00"'
zuvaro status --devnet "$devnet" || true # An alarm, such as a full disk, is no failure of this example.
zuvaro devnet down --dir "$devnet"

receipts=("$work"/receipts/*.json)
zuvaro verify --genesis "$devnet/genesis.json" "${receipts[0]}"
