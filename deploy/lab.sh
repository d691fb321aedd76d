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

# prepare_machine MACHINE installs the program, the unit and the account. It refuses a machine whose node's folder, which may be
# a mounted disk, has anything in it. The folder `installing` there marks an installation that was cut short.
prepare_machine() {
	ssh "root@$1" '
		if ! test -d /var/lib/echomem/installing && ls -A /var/lib/echomem 2>/dev/null | grep -qvx lost+found; then
			echo "/var/lib/echomem is not empty" >&2; exit 1
		fi
		id echomem >/dev/null 2>&1 || useradd --system --home-dir /var/lib/echomem echomem' </dev/null &&
		send_program "$1" && send deploy/echomem.service "$1" /etc/systemd/system/echomem.service 'chmod 644'
}

# receive_folder MACHINE unpacks a node's folder from its input, and sets it aside on the node's disk.
receive_folder() {
	ssh "root@$1" '
		umask 077 && mkdir -p /var/lib/echomem/installing && cd /var/lib/echomem && rm -rf installing/new && mkdir installing/new || exit
		tar -C installing/new -xz && { test -e installing/new/node.key || mv installing/new/node.key.moving installing/new/node.key; } && exit
		rm -rf installing/new
		ls -A | grep -qvx -e lost+found -e installing || rmdir installing /var/lib/echomem 2>/dev/null
		exit 1'
}

# start_received MACHINE puts that folder in place, and starts its node. The key goes last: a folder that has it is whole, and may have run.
start_received() {
	ssh "root@$1" '
		cd /var/lib/echomem && chown -R echomem: . && chmod 700 . || exit
		if test -e node.key; then
			cmp node.key installing/new/node.key || exit
		else
			for path in installing/new/*; do
				test "$path" = installing/new/node.key || { rm -rf "./${path##*/}" && mv "$path" .; } || exit
			done
			sync -f . && mv installing/new/node.key . && sync -f . || exit
		fi
		systemctl enable --now echomem && rm -rf installing'
}

# install_node NODE installs the program, the unit and the bundle in lab/nodes/NODE, and starts the node.
install_node() (
	set -o pipefail
	prepare_machine "$1" && tar -C "lab/nodes/$1" -cz . | receive_folder "$1" && start_received "$1"
)

# move_node FROM TO [HOST:PORT] moves the node on one machine to an empty one, where peers dial it at the new address, if one is given.
# The old folder loses its node.key before the copy starts, so that it can never run beside the new one.
# Its file `moved-to` names the machine that may have the key, so that a second try gives it to no third.
move_node() (
	set -o pipefail
	[[ ${3-:1} =~ ^[][A-Za-z0-9.:_-]*:[0-9]+$ ]] || { echo "the address must be HOST:PORT" >&2 && exit 1; }
	[[ $1 != "$2" ]] || { echo "move_node needs two machines" >&2 && exit 1; }
	earlier=$(ssh "root@$1" 'cd /var/lib/echomem && if test -e moved-to; then cat moved-to; fi' </dev/null) || exit
	if [[ -n $earlier && $earlier != "$2" ]]; then
		echo "$earlier may have this node already; move it there, or wipe that machine and delete /var/lib/echomem/moved-to on $1" >&2 && exit 1
	fi
	if [[ -n $earlier ]] && has_moved "$1" "$2"; then
		forget_moved_key "$1"
		exit
	fi
	prepare_machine "$2" || exit
	ssh "root@$1" '
		cd /var/lib/echomem && systemctl disable --now echomem &&
		{ test -e node.key.moving || mv node.key node.key.moving; } && sync -f .' || exit
	ssh "root@$1" 'tar -C /var/lib/echomem --exclude ./lost+found --exclude ./moved-to -cz .' | receive_folder "$2" || exit
	if [[ -n ${3-} ]]; then
		ssh "root@$2" "sed -i -E \"s/^[[:space:]]*peer[[:space:]]*=.*/peer = '$3'/\" /var/lib/echomem/installing/new/settings.toml" || exit
	fi
	ssh "root@$1" "cd /var/lib/echomem && echo '$2' > moved-to && sync -f ." || exit
	start_received "$2" && forget_moved_key "$1"
)

# has_moved FROM TO succeeds if a move has started the node on its new machine, so that only the old key may be left.
has_moved() {
	local new old
	new=$(ssh "root@$2" 'cd /var/lib/echomem && test ! -d installing && cksum < node.key' 2>/dev/null </dev/null) &&
		old=$(ssh "root@$1" 'cd /var/lib/echomem && test ! -e node.key && if test -e node.key.moving; then cksum < node.key.moving; fi' </dev/null) &&
		[[ -z $old || $old == "$new" ]]
}

forget_moved_key() {
	ssh "root@$1" 'test ! -e /var/lib/echomem/node.key.moving || rm /var/lib/echomem/node.key.moving'
}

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

# upgrade_nodes restarts each permanent node with this folder's program, one at a time. It stops at the first failure.
upgrade_nodes() (
	set -o pipefail
	nodes=$(echomem roster --json | jq -r '.nodes[] | select(.ephemeral | not) | .name') || exit
	for node in $nodes; do
		send_program "$node" && ssh "root@$node" systemctl restart echomem && wait_ready "$node" || exit
	done
)
