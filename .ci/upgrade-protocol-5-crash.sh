#!/usr/bin/env bash
# Runs the upgrade to protocol 5 with a late quorum, and with crashes of all nodes at the stop and after it.
exec bash "$(dirname "$0")/upgrade-protocol-5.sh" crash
