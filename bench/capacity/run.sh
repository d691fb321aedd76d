#!/usr/bin/env bash
# Floods six nodes that have a core each, from the eight cores after theirs. For example:
#
#   bench/capacity/run.sh ./echomem --flood 18000,24000,30000
#   bench/capacity/run.sh ./echomem --flood 30000,45000,60000 --flood-batch 100
#
# NODE_PROGRAM names another build for the nodes, and FIRST_CORE moves them all.
set -euo pipefail
first=${FIRST_CORE:-0}

# The load starts its lab through this script. A node's folder ends in its number.
case $1 in
serve) exec env -u GOMAXPROCS taskset -c $((first + ${3: -1})) "$NODE_PROGRAM" "$@" ;;
cluster) exec "$NODE_PROGRAM" "$@" ;;
esac

export NODE_PROGRAM=${NODE_PROGRAM:-$1}
exec taskset -c $((first + 6))-$((first + 13)) "$1" load --echomem "$0" --nodes 6 --rate 100 --burst 1 --duration 10s "${@:2}"
