#!/bin/bash
# Loads and checks a lab from a machine that runs none of its nodes. README.md says how the steps fit together.
#
# Usage: client.sh DIR RESULTS STEP [ARGUMENT...]
#   install BUNDLE                     End the last check, and take the lab's addresses and keys.
#   admin PROGRAM ARGUMENT...          Run a command with the authority's key, through the first node. It is tried for 30 s.
#   retain PROGRAM CLAIMS AGE GRACE    Set a policy with a step of 10 s, and note it. Times are in seconds.
#   await LABCHECK                     Wait until the lab is whole, and name its roots.
#   load LABCHECK FLAG...              Start the load, in the background.
#   note TEXT [SECONDS HOST...]        Start a line of the report. These hosts' nodes are away for so long.
#   lost HOST...                       Note that these hosts lose their disks in the next 20 s.
#   end                                End the load.
#   verdict                            Wait for the audit, print the report's end, and exit as labcheck did.
set -euo pipefail
mkdir -p "$1" "$2"
dir=$(realpath "$1") results=$(realpath "$2")
lab=$dir/lab notes=$results/notes.jsonl now=${EPOCHREALTIME/[.,]/}

checking() { [[ -f $dir/pid ]] && grep -qsF -- "$lab" "/proc/$(<"$dir/pid")/cmdline"; }

first() { grep -m 1 "\"$1\"" "$lab/cluster.json" | cut -d '"' -f 4; }

# write OP SECONDS FIELDS
write() { echo "{\"op\": \"$1\", \"start\": $now, \"end\": $((now + $2 * 1000000)), $3}" >>"$notes"; }

# write_for_nodes OP SECONDS HOST...
write_for_nodes() {
  local host path
  for host in "${@:3}"; do
    grep -lF "peer = '$host:" "$lab"/nodes/*/settings.toml | while read -r path; do
      path=${path%/*}
      write "$1" "$2" "\"node\": \"${path##*/}\", \"host\": \"$host\""
    done
  done
}

install() {
  if checking; then kill -KILL "$(<"$dir/pid")"; fi
  rm -rf "$lab"
  mkdir "$lab"
  tar -xf "$1" -C "$lab"
  : >"$notes"
}

admin() {
  until ECHOMEM_API=$(first api) ECHOMEM_TOKEN=$(first token) "$@" --authority "$lab/authority.key"; do
    ((SECONDS < 30))
    sleep 1
  done
}

retain() {
  admin "$1" retain --claims "$2" --at-least "$3s" --grace "$4s" --step 10s --keep-count 2 --yes
  local s=000000000
  write retained $((SECONDS + 1)) "\"policy\": {\"claims\": $2, \"at_least\": $3$s, \"grace\": $4$s, \"step\": 10$s, \"keep_count\": 2}"
}

await() { "$1" -cluster "$lab/cluster.json" -await -patience 2m | tee "$results/roots.txt"; }

load() {
  rm -f "$results/status"
  (
    "$1" -cluster "$lab/cluster.json" -history "$dir/history.jsonl.gz" -notes "$notes" -for 20m \
      -json "$results/report.json" -refusals "$dir/refusals.txt" "${@:2}" &
    echo $! >"$dir/pid"
    wait $! && status=0 || status=$?
    grep -m 2000 -v '(away)' "$dir/refusals.txt" >"$results/refusals.txt" || true
    echo "$status" >"$results/status"
  ) </dev/null >"$results/labcheck.txt" 2>&1 &
}

note() {
  write fault 0 "\"note\": \"$1\""
  write_for_nodes away "${2:-0}" "${@:3}"
}

lost() { write_for_nodes disk-lost 20 "$@"; }

end() { checking && kill -TERM "$(<"$dir/pid")"; }

verdict() {
  until [[ -s $results/status ]]; do sleep 0.5; done
  tac "$results/labcheck.txt" | sed -n '1,/^UTC/p' | tac
  exit "$(<"$results/status")"
}

case $3 in
install | admin | retain | await | load | note | lost | end | verdict) "${@:3}" ;;
*) echo "no such step: $3" >&2 && exit 2 ;;
esac
