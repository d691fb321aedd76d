# shellcheck shell=bash
# The part of upgrade.sh that is for release 0.1.0.

export_from() { as "$1" "$2" export - --stale; }

fill_released() { echomem load --dir loaded --preload 20000 --duration 2s --warmup 0s --rate 300; }

check_released() { :; }

# That release counted no derivation.
counts_may_differ() { echo '.new > .old'; }
