#!/usr/bin/env bash
# Times a refill on one core and on eight, `verify`, and a restore on eight, in a lab of three nodes.
# The first run makes the lab, and later ones use it again. PROGRAM may be of another release.
#
#   go build -o bin/ ./cmd/echomem && bench/upkeep/run.sh bin/echomem /dev/shm/lab [SEED]
set -eu
program=$1 lab=$2 port=${PORT:-21400} one=${ONE:-0} eight=${EIGHT:-0-7} others=${OTHERS:-8-15}
export ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN
stop_all() {
	jobs -p | xargs -r kill
	wait
}
trap stop_all EXIT

# serve CORES NODE_DIR
serve() {
	taskset -c "$1" "$program" serve --dir "$2" 2>>"$lab/log" &
	node=$!
}
await() { until curl -s "127.0.0.1:$1/healthz" | grep -q '"ready"'; do sleep 0.01; done; }
token() { grep -m1 '"token"' "$1/cluster.json" | cut -d'"' -f4; }
stop() {
	awk '{print "  node CPU", ($14 + $15) / 100}' "/proc/$node/stat" >&2
	kill "$node"
	wait "$node"
}

[[ -d $lab ]] || "$program" cluster init --dir "$lab" --nodes 3 --agents-per-node 1333 --port "$port" >/dev/null
serve "$others" "$lab/nodes/n0001"
serve "$others" "$lab/nodes/n0002"
serve "$eight" "$lab/nodes/n0000"
for offset in 0 2 4; do await $((port + offset)); done
if [[ ! -e $lab/report ]]; then
	"$(dirname "$0")/../../bin/echomem" load --dir "$lab" --preload "${CLAIMS:-500000}" --text "${TEXT:-mix}" --seed "${3:-1}" --duration 2s >"$lab/report" 2>&1
fi
sleep 2
stop 2>/dev/null

for cores in "$one" "$eight"; do
	rm -r "$lab/nodes/n0000/data"
	TIMEFORMAT="refill on $cores: %R s"
	time {
		serve "$cores" "$lab/nodes/n0000"
		await "$port"
	}
	stop
done
du -sb "$lab"/nodes/n000[01]/data/{log,index} | cut -f1 | xargs echo "bytes of log and index, refilled and live:"
TIMEFORMAT="verify: %R s, CPU %U + %S"
time taskset -c "$eight" "$program" verify --dir "$lab/nodes/n0000"

"$program" help | grep -q '^  backup' || exit 0
ECHOMEM_TOKEN=$(token "$lab")
serve "$eight" "$lab/nodes/n0000"
await "$port"
"$program" backup "$lab/backup" >/dev/null
stop_all # or the new node would find them in the restored roster, and fetch from them
port=$((port + 10))
rm -rf "$lab/again"
"$program" cluster init --dir "$lab/again" --nodes 1 --port "$port" --authority "$lab/authority.key" >/dev/null
ECHOMEM_API=http://127.0.0.1:$port ECHOMEM_TOKEN=$(token "$lab/again")
serve "$eight" "$lab/again/nodes/n0000"
sleep 1
TIMEFORMAT="restore: %R s, CPU %U + %S"
time taskset -c "$eight" "$program" restore "$lab/backup" --dir "$lab/again/nodes/n0000"
stop
