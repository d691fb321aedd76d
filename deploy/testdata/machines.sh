# shellcheck shell=bash
# Stands in for the machines of docs/operations.md. Machine rackN is the folder
# $MACHINES/rackN, and its API is on port $FIRST_PORT + 3N of loopback.

api_of() { echo "127.0.0.1:$((FIRST_PORT + 3 * ${1#rack}))"; }

# ssh runs the command here, with the machine's paths and port in place of the usual ones.
ssh() {
	[[ $1 == -fN ]] && return # the test points ECHOMEM_API at rack1 itself
	local machine=${1#root@} command=${*:2} path
	for path in /usr/local/bin /etc/systemd/system /var/lib; do
		mkdir -p "$MACHINES/$machine$path"
		command=${command//$path/$MACHINES/$machine$path}
	done
	command=${command//127.0.0.1:7400/$(api_of rack1)} # in lab.sh, which the test does not rewrite
	ROOT=$MACHINES/$machine PATH=$MACHINES/$machine/usr/local/bin:$PATH bash -c "${command//$(api_of rack1)/$(api_of "$machine")}"
}

# systemctl runs the ExecStart line of the unit installed on the machine at $ROOT.
systemctl() {
	local command pid
	if [[ $1 =~ ^(stop|restart|disable)$ && -e $ROOT/pid ]]; then
		pid=$(<"$ROOT/pid")
		kill "$pid"
		flock "$ROOT/var/lib/echomem/lock" rm "$ROOT/pid" # the node holds the lock until it has stopped
	fi
	if [[ $1 =~ ^(start|restart|enable)$ ]]; then
		read -ra command < <(sed -n "s|^ExecStart=| |; T; s| /| $ROOT/|g; p" "$ROOT/etc/systemd/system/echomem.service")
		"${command[@]}" </dev/null &>>"$ROOT/journal" &
		echo $! >"$ROOT/pid"
	fi
}

id() { false; }
useradd() { :; }
chown() { :; }
runuser() { "${@:4}"; }

export -f systemctl id useradd chown runuser
