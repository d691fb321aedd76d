# shellcheck shell=bash disable=SC2029
# Installs and tends a lab's machines over SSH, as docs/operations.md tells.
# Load it into bash with `source deploy/lab.sh`, and work in the unpacked release.
#
# A node's name must reach its machine, as in `ssh root@rack1`. A copy takes its
# place only once it is whole, so a function that fails or is interrupted can be
# run again. Your shell need not have -e or pipefail.

# send FILE NODE PATH COMMAND copies a file. The command sets the copy's mode or owner.
send() {
	local sum
	sum=$(cksum <"$1") || return
	ssh "root@$2" "umask 077 && cat > $3.new && test \"\$(cksum < $3.new)\" = '$sum' &&
		$4 $3.new && sync $3.new && mv $3.new $3" <"$1"
}

# send_program NODE replaces the node's program, and restarts nothing.
send_program() {
	send echomem "$1" /usr/local/bin/echomem 'chmod 755'
}

# send_agent AGENT NODE gives the node the key file that `enrol agent` wrote.
send_agent() {
	send "lab/nodes/$2/agents/$1.key" "$2" "/var/lib/echomem/agents/$1.key" 'chown echomem:'
}

# install_node NODE installs the program, the unit and the bundle in lab/nodes/NODE, and starts the node.
# It refuses a machine that has a node. The file `installing` marks one whose installation was cut short.
install_node() (
	set -o pipefail
	send_program "$1" || exit
	send deploy/echomem.service "$1" /etc/systemd/system/echomem.service 'chmod 644' || exit
	tar -C "lab/nodes/$1" -cz . | ssh "root@$1" '
		if test -e /var/lib/echomem && ! test -e /var/lib/echomem/installing; then echo "/var/lib/echomem exists already" >&2; exit 1; fi
		rm -rf /var/lib/echomem.new && mkdir -m 700 /var/lib/echomem.new && tar -C /var/lib/echomem.new -xz' || exit
	ssh "root@$1" '
		id echomem || useradd --system --home-dir /var/lib/echomem echomem
		touch /var/lib/echomem.new/installing && chown -R echomem: /var/lib/echomem.new && sync -f /var/lib/echomem.new &&
		{ test -e /var/lib/echomem || mv -T /var/lib/echomem.new /var/lib/echomem; } && cmp /var/lib/echomem/node.key - &&
		systemctl enable --now echomem && rm -rf /var/lib/echomem.new /var/lib/echomem/installing' <"lab/nodes/$1/node.key"
)

# setting_of NODE NAME prints a text from the node's settings, or nothing if it is not set.
setting_of() {
	ssh "root@$1" "sed -nE \"s/^[[:space:]]*$2[[:space:]]*=[[:space:]]*[\\\"']([^\\\"']*).*/\\1/p\" /var/lib/echomem/settings.toml"
}

# local_api NODE prints the address at which the node's own machine reaches its API.
local_api() {
	local api certificate scheme=http own=127.0.0.1
	api=$(setting_of "$1" api) && certificate=$(setting_of "$1" tls_cert) || return
	[[ -z $certificate ]] || scheme=https own=${2-$own}
	[[ $api =~ ^(0\.0\.0\.0|\[::\])?(:[0-9]+)$ ]] && api=$own${BASH_REMATCH[2]}
	echo "$scheme://${api:-127.0.0.1:7400}"
}

# wait_ready NODE returns once the node answers reads. Every half minute it says why not, and it fails if nothing has answered for two minutes.
# It sends no token, and so does not check the certificate.
wait_ready() {
	local api
	api=$(local_api "$1") || return
	ssh "root@$1" "node=${1@Q} api=${api@Q}"'
		heard=$(date +%s) && told=$heard
		while :; do
			answer=$(curl -gksS -m 10 "$api/healthz" 2>&1) && heard=$(date +%s) && case $answer in *\"ready\"*) exit ;; esac
			now=$(date +%s)
			if test $((now - heard)) -ge 120; then printf "%s does not answer: %s\n" "$node" "$answer" >&2; exit 1; fi
			if test $((now - told)) -ge 30; then printf "waiting for %s: %s\n" "$node" "$answer" >&2; told=$now; fi
			sleep 0.2
		done'
}

# drain NODE [HOST] succeeds once other hosts have all that the node holds.
# HOST is the name in the certificate of a node that serves TLS on every interface, if that is not NODE.
drain() {
	local api certificate
	api=$(local_api "$1" "${2-$1}") && certificate=$(setting_of "$1" tls_cert) || return
	ssh "root@$1" "cd /var/lib/echomem && ECHOMEM_API=${api@Q} SSL_CERT_FILE=${certificate@Q} echomem drain --dir /var/lib/echomem"
}

# upgrade_nodes restarts each node on the roster with this folder's program, one at a time. It stops at the first failure.
upgrade_nodes() (
	set -o pipefail
	nodes=$(echomem roster --json | jq -r '.nodes[].name') || exit
	for node in $nodes; do
		send_program "$node" && ssh "root@$node" systemctl restart echomem && wait_ready "$node" || exit
	done
)
