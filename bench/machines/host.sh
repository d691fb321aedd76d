#!/bin/bash
# Runs one host's share of a lab that is under test. README.md says how the steps fit together.
#
# Usage: host.sh DIR STEP [ARGUMENT...]
#   install BUNDLE HOST DISK...  End and delete the last lab. Deal HOST's nodes to the disks in turn.
#   start PROGRAM                Start the nodes that are not running.
#   signal NAME                  Send them all KILL, STOP or CONT.
#   upgrade PROGRAM ZONE         Restart them all at once on another program, in a zone.
#   wipe                         Kill them, and delete their stores.
#   verify PROGRAM COUNT         Stop them, and verify so many stores.
#   results FOLDER               Sum up their memory, disks and logs, and copy the logs' ends there.
set -euo pipefail
shopt -s nullglob
mkdir -p "$1"
dir=$(realpath "$1")

# running NODE: a dead process's id may have been used again, and a zombie has no command line.
running() { [[ -f $1.pid ]] && grep -qsF -- "$1" "/proc/$(<"$1.pid")/cmdline"; }

# each COMMAND... runs the command for all nodes at once, with the node's folder as its last argument.
each() {
  local node job jobs=() status=0
  for node in "$dir"/nodes/*/; do
    "$@" "${node%/}" &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job" || status=1; done
  return "$status"
}

start_node() {
  if running "$2"; then return; fi
  "$1" serve --dir "$2" </dev/null >>"$2.log" 2>&1 &
  echo $! >"$2.pid"
}

signal_node() { if running "$2"; then kill "-$1" "$(<"$2.pid")"; fi; }

end_node() {
  # A process loses its command line before it has closed its files.
  local files=/nonexistent
  if running "$2"; then files=/proc/$(<"$2.pid")/task; fi
  signal_node "$1" "$2"
  while compgen -G "$files/*/fd/*" >/dev/null; do sleep 0.05; done
}

upgrade_node() {
  end_node TERM "$3"
  echo "zone = '$2'" >>"$3/settings.toml"
  start_node "$1" "$3"
}

wipe_node() {
  end_node KILL "$1"
  rm -rf "$1/data"
}

remove_node() {
  end_node KILL "$1"
  rm -rf "$(readlink "$1")"
}

install() {
  local bundle=$1 host=$2 disks=("${@:3}") count=0 settings node disk
  each remove_node
  rm -rf "$dir/nodes" "$dir/bundle"
  mkdir -p "$dir/nodes" "$dir/bundle" "${disks[@]}"
  tar -xf "$bundle" -C "$dir/bundle" ./nodes
  while read -r settings; do
    node=$(dirname "$settings") disk=$(realpath "${disks[count % ${#disks[@]}]}")
    sed -i "s/^api = '[^:]*/api = '0.0.0.0/" "$settings"
    mv "$node" "$disk/"
    ln -s "$disk/${node##*/}" "$dir/nodes/"
    count=$((count + 1))
  done < <(grep -lF "peer = '$host:" "$dir"/bundle/nodes/*/settings.toml)
  rm -rf "$dir/bundle"
  echo "$count nodes"
  ((count > 0))
}

verify() {
  local nodes=("$dir"/nodes/*/)
  each end_node TERM
  printf '%s\0' "${nodes[@]:0:$2}" | xargs -0 -n 1 -P "$(nproc)" "$1" verify --dir
}

results() {
  local node memory
  mkdir -p "$1"
  for node in "$dir"/nodes/*/; do
    node=${node%/} memory=0
    if running "$node"; then memory=$(awk '/^RssAnon/ { print int($2 / 1024) }' "/proc/$(<"$node.pid")/status"); fi
    echo "${node##*/} $memory $(du -sm "$node/" 2>/dev/null | cut -f1) $(grep -cE '^(panic|fatal error)' "$node.log") $(grep -c misbehaved "$node.log")"
  done >"$1/nodes.txt"
  tail -v -c 200k "$dir"/nodes/*.log | gzip >"$1/logs.gz"
  awk '{ down += !$2; if ($2 > memory) memory = $2; if ($3 > disk) disk = $3; panics += $4; shunned += $5 }
    END { printf "%d nodes, %d down, %d panics, %d shunned; at most %d MiB private, %d on disk\n", NR, down, panics, shunned, memory, disk }' "$1/nodes.txt"
}

case $2 in
install | verify | results) "${@:2}" ;;
start | signal | upgrade | wipe) each "$2_node" "${@:3}" ;;
*) echo "no such step: $2" >&2 && exit 2 ;;
esac
