# Sets up an upgrade check. The script that sources this file sets RELEASE_NAME and RELEASE_COMMIT, and is in the root of the repository.

[[ $(git rev-parse --is-shallow-repository 2>/dev/null) != true ]] || git fetch --quiet --unshallow || true
if ! git cat-file -e "$RELEASE_COMMIT^{commit}" 2>/dev/null; then
  echo "The upgrade from $RELEASE_NAME was NOT tested, because the git history lacks that release's commit $RELEASE_COMMIT." \
    "Use a full clone, or run: git fetch --unshallow" >&2
  exit 1
fi

work=$(mktemp -d)
old_source=$work/source devnet=$work/devnet old=$work/old/zuvaro new=$work/new/zuvaro
genesis=$devnet/genesis.json

clean_up() {
  local exit_status=$?
  touch "$work/stop-load"
  [[ -z ${follower_pid:-} ]] || kill "$follower_pid" 2>/dev/null || true
  "$new" devnet down --dir "$devnet" >/dev/null 2>&1 || true
  wait
  cd /
  [[ -z ${mounted_directory:-} ]] || umount --lazy "$mounted_directory"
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

get_status() { "$new" status --home "$devnet/nodes/$1"; }
wait_until_ready() { wait_for_output "^200" fetch_text "$(get_operator_url "$1")/readyz"; }
replace_binary() { "$new" devnet restart --dir "$devnet" "$@"; }

check_node() { "$new" node check --home "$devnet/nodes/$1"; }
read_log() { cat "$devnet/nodes/$1/node.log"; }

# vote_for_stop BINARY UPGRADE HEIGHT
vote_for_stop() {
  "$1" governance propose --genesis "$genesis" --title "$2" --out "$2.json" --stop-for-upgrade "$2=$3" >/dev/null
  for firm in firm00 firm01 firm02 firm03; do
    "$1" governance sign "$2.json" --firm "$firm" --key "$devnet/keys/$firm.key" >/dev/null
  done
  run_online "$1" governance submit "$2.json" --firm firm00 >/dev/null
}

# write_payments FILE ROW... writes a payment file.
write_payments() { printf '%s\n' debit_account,credit_account,amount,asset,reference "${@:2}" >"$1"; }

compare_pruned_height() { fetch_text "$(get_operator_url "$1")/metrics" | awk -v height="$2" '$1 == "zuvaro_pruned_height" && $2 >= height { print "reached" }'; }
