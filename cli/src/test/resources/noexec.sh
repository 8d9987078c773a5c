#!/usr/bin/env bash
# Starts a node, and a command that needs RocksDB, where the temporary folder cannot run programs.
set -euo pipefail

ip link set lo up
mkdir noexec
mount -t tmpfs -o noexec tmpfs noexec
winnow/winnow up --dir stopped --ledgers 1 --stores 1 --collectors 1 --gateways 1
winnow/winnow down --dir stopped

export JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=$PWD/noexec
winnow/winnow up --dir stopped 2>&1 || echo "up ended with $?"
winnow/winnow down --dir stopped
winnow/winnow salvage salvaged stopped/store-1 2>&1 || echo "salvage ended with $?"
