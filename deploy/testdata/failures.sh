# shellcheck shell=bash disable=SC2329,SC2218
# Runs the functions of lab.sh with a command that fails, or a connection that ends early.

failed=0
rack1=$MACHINES/rack1
mkdir -p deploy lab/nodes/rack1/agents
echo key >lab/nodes/rack1/node.key
echo unit >deploy/echomem.service
echo '{"token": "first"}' >lab/nodes/rack1/agents/operator.key
echo 'a program of some length' >echomem
systemctl() { [[ $1 != "$FAILS" ]]; }
export -f systemctl

# With CUT set, a command that matches $IN sees its input end after so many bytes. One that matches $DROPS never arrives.
eval "whole_$(declare -f ssh)"
ssh() {
	[[ -z $DROPS || $2 != *$DROPS* ]] || return 255
	if [[ -n $CUT && $2 == *$IN* ]]; then head -c "$CUT" | whole_ssh "$@"; else whole_ssh "$@"; fi
}

succeeds() { "$@" || { echo "FAIL: $* failed" && failed=1; }; }

# keeps PATH COMMAND... wants the command to fail, and to leave the path as it was.
keeps() {
	local before
	before=$(find "$1" -type f -exec cksum {} + 2>&1)
	"${@:2}" && echo "FAIL: ${*:2} succeeded" && failed=1
	[[ $(find "$1" -type f -exec cksum {} + 2>&1) == "$before" ]] || { echo "FAIL: ${*:2} changed $1" && failed=1; }
}

CUT=3 IN=echomem.service keeps "$rack1/var/lib/echomem" install_node rack1
for bytes in 0 100; do CUT=$bytes IN=tar keeps "$rack1/var/lib/echomem" install_node rack1; done
mv lab/nodes/rack1 elsewhere
keeps "$rack1/var/lib/echomem" install_node rack1
mv elsewhere lab/nodes/rack1
FAILS=enable install_node rack1 && echo "FAIL: a node that did not start was installed" && failed=1
succeeds install_node rack1
keeps "$rack1/var/lib/echomem" install_node rack1

# A disk that is mounted for the node is empty but for lost+found.
rack3=$MACHINES/rack3/var/lib/echomem rack4=$MACHINES/rack4/var/lib/echomem
cp -r lab/nodes/rack1 lab/nodes/rack3
echo "peer = 'old:1'" >lab/nodes/rack3/settings.toml
mkdir -p "$rack3/lost+found" "$rack4/lost+found"
echo stray >"$rack3/other"
keeps "$rack3" install_node rack3
rm "$rack3/other"
CUT=100 IN=tar keeps "$rack3" install_node rack3
succeeds install_node rack3
succeeds cmp "$rack3/node.key" lab/nodes/rack3/node.key

# However a move ends, at most one folder has a key to start with, and a second try finishes it.
keeps "$rack3" move_node rack3 rack1
keeps "$rack3" move_node rack3 rack4 'new;:2'
FAILS=disable keeps "$rack3" move_node rack3 rack4
CUT=100 IN=-xz keeps "$rack4" move_node rack3 rack4
succeeds test ! -e "$rack3/node.key"
FAILS=enable move_node rack3 rack4 new:2 && echo "FAIL: a node that did not start was moved" && failed=1
keeps "$MACHINES/rack5/var/lib/echomem" move_node rack3 rack5 # since rack4 has the key, and may yet start
echo 'taken since' >"$rack4/agents/operator.key"
DROPS='rm /var/lib/echomem/node.key.moving' move_node rack3 rack4 new:2 && echo "FAIL: a move left its key behind" && failed=1
mv "$rack4/node.key" moved.key && echo 'of another node' >"$rack4/node.key"
keeps "$rack3" move_node rack3 rack4 new:2
mv moved.key "$rack4/node.key"
succeeds move_node rack3 rack4 new:2
succeeds move_node rack3 rack4 new:2 # as when only the last answer was lost
succeeds cmp "$rack4/node.key" lab/nodes/rack3/node.key
succeeds test "$(cat "$rack4/settings.toml" "$rack4/agents/operator.key")" = "peer = 'new:2'"$'\ntaken since'
succeeds test -z "$(find "$rack3" "$rack4" -name 'node.key*' ! -path "$rack4/node.key" -o -name installing)"
keeps "$MACHINES/rack5/var/lib/echomem" move_node rack3 rack5

CUT=12 keeps "$rack1/usr/local/bin/echomem" send_program rack1
succeeds send_program rack1
CUT=12 keeps "$rack1/var/lib/echomem/agents/operator.key" send_agent operator rack1
succeeds send_agent operator rack1

# The API is called where the settings put it, and a node that never answers ends the wait.
curl() { [[ ${*: -1} == "$SERVED/healthz" ]] && echo '{"state":"ready"}'; }
echomem() { [[ "$ECHOMEM_API${SSL_CERT_FILE:+ }$SSL_CERT_FILE" == "$SERVED" ]]; }
date() { echo "${slept-0}"; }
sleep() { ((slept += 50, slept < 1000)) || exit 0; }
export -f curl echomem date sleep
while IFS='|' read -r settings health drained; do
	printf '%b\n' "$settings" >"$rack1/var/lib/echomem/settings.toml"
	said=$(SERVED=$health wait_ready rack1 2>&1)
	succeeds test "$? $said" = "0 "
	SERVED=$drained succeeds drain rack1
done <<'END'
# tls_cert = 'off'|http://127.0.0.1:3|http://127.0.0.1:3
api = '10.0.0.1:80' # moved|http://10.0.0.1:80|http://10.0.0.1:80
api="[::1]:443"\r\ntls_cert = "api.pem"\r|https://[::1]:443|https://[::1]:443 api.pem
api = '0.0.0.0:443'\n tls_cert = '/etc/a b.pem'|https://127.0.0.1:443|https://rack1:443 /etc/a b.pem
END
keeps "$rack1/var/lib/echomem" wait_ready rack1

# An upgrade stops at the first node that fails, and does not take an unknown roster for an empty one.
echomem() { [[ $FAILS != roster ]] && echo '{"nodes": [{"name": "rack1"}, {"name": "rack2"}]}'; }
wait_ready() { :; }
for step in roster restart; do FAILS=$step keeps "$MACHINES/rack2" upgrade_nodes; done

# An ephemeral slot names no machine.
echomem() { echo '{"nodes": [{"name": "ci-1", "ephemeral": true}, {"name": "rack2"}]}'; }
succeeds upgrade_nodes
succeeds test -e "$MACHINES/rack2/usr/local/bin/echomem" -a ! -e "$MACHINES/ci-1"
exit $failed
