#!/usr/bin/env bash
# Tests firm keys in a PKCS #11 token: runs the settlement day and the gateway, administers and votes with no firm's seed on disk.
# Installs Debian's SoftHSM, Python and JDK if they are missing, so that the gateway's example skips no client.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=()
command -v softhsm2-util >/dev/null || packages+=(softhsm2)
command -v python3 >/dev/null || packages+=(python3)
command -v javac >/dev/null || packages+=(default-jdk-headless)
if ((${#packages[@]} > 0)); then
  privilege_prefix=()
  ((EUID == 0)) || privilege_prefix=(sudo)
  "${privilege_prefix[@]}" apt-get update -qq
  "${privilege_prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}" >/dev/null
fi
go build -o out/ci/bin/ ./cmd/zuvaro
PATH=$PWD/out/ci/bin:$PATH

work=$(mktemp -d)
devnet=$work/devnet
trap 'zuvaro devnet down --dir "$devnet" >/dev/null 2>&1 || true; rm -rf "$work"' EXIT

export SOFTHSM2_CONF=$work/softhsm2.conf ZUVARO_TEST_PKCS11_MODULE=/usr/lib/softhsm/libsofthsm2.so
mkdir "$work/tokens"
echo "directories.tokendir = $work/tokens" >"$SOFTHSM2_CONF"
softhsm2-util --init-token --free --label zuvaro --pin 123456 --so-pin 654321
go test -count 1 ./crypto/pkcs11key

echo 123456 >"$work/pin"
format_uri() { echo "pkcs11:token=zuvaro;object=$1?module-path=$ZUVARO_TEST_PKCS11_MODULE&pin-source=$work/pin"; }

# Starts a new devnet whose firms have only keys in the token, with labels that start with $1.
start_devnet() {
  local firm uri public_key
  zuvaro devnet up --dir "$devnet" --block-interval 200ms ${BASE_PORT:+--base-port "$BASE_PORT"}
  for firm in firm00 firm01 firm02 firm03; do
    uri=$(format_uri "$1$firm")
    public_key=$(zuvaro key generate "$uri")
    [[ $(zuvaro key show "$uri") == "$public_key" ]]
    zuvaro firm set-keys "$public_key=admin,submit,approve,read" --firm "$firm" --devnet "$devnet"
    sed -i "s|keys/$firm.key|${uri//&/\\&}|" "$devnet/client.toml"
  done
  rm -r "$devnet/keys"
}

start_devnet day-
bash examples/settlement-day/run.sh "$devnet"
zuvaro devnet down --dir "$devnet"
rm -r "$devnet"

start_devnet ""
zuvaro account open 190=USD --firm firm00 --key "$(format_uri firm00)" --devnet "$devnet"
bash examples/gateway/run.sh "$devnet"
for _ in 1 2; do
  zuvaro transfer submit examples/payments/payments.csv --devnet "$devnet"
done
zuvaro account get 202 --devnet "$devnet" --json | grep '"balance": "1010800.00"'

zuvaro governance propose --genesis "$devnet/genesis.json" --title Upgrade --stop-for-upgrade next=100000 --out "$work/proposal.json"
for firm in firm00 firm01 firm02; do
  zuvaro governance sign "$work/proposal.json" --firm "$firm" --key "$(format_uri "$firm")"
done
zuvaro governance submit "$work/proposal.json" --firm firm00 --devnet "$devnet" # Three of four votes are needed.
