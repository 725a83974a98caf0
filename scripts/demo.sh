#!/bin/sh
# Starts a cluster, ships the logs of three services into it, and shows them being repacked meanwhile.
# Then it finds one line by pattern, by time and by index, shows that a retained log refuses a change, verifies every byte, and cleans up.
set -eu

quarry=${QUARRY_BINARY:-$(PATH=$(dirname "$0")/../bin:$PATH && command -v quarry || true)}
logs="api billing search"
max_rounds=90

if [ ! -x "$quarry" ]; then
	echo "quarry is missing: run \"make build\"" >&2
	exit 1
fi

if ! command -v curl >/dev/null; then
	echo "the demo ships its logs with curl, which is not installed" >&2
	exit 1
fi

work=$(mktemp -d)
cluster=
shipper=
export QUARRY_CLUSTER="$work/cluster/cluster.json"
unset QUARRY_TOKEN

clean_up() {
	: >"$work/stop"
	[ -z "$shipper" ] || wait "$shipper" || true
	if [ -n "$cluster" ]; then
		kill "$cluster" 2>/dev/null || true
		wait "$cluster" || true
	fi
	rm -rf "$work"
}
trap clean_up EXIT
trap 'exit 130' INT TERM HUP

fail() {
	echo "demo failed: $*" >&2
	exit 1
}

# start_cluster tries random ranges of ports until one is free. A home of its own
# keeps this cluster from becoming the one that the user's other commands find.
start_cluster() {
	for _ in $(seq 50); do
		gateway=127.0.0.1:$((16000 + $(od -An -N2 -tu2 /dev/urandom) % 3900))
		HOME=$work XDG_CONFIG_HOME=$work "$quarry" up --dir "$work/cluster" --listen "$gateway" >"$work/up.log" 2>&1 &
		cluster=$!
		while kill -0 "$cluster" 2>/dev/null; do
			if grep -qs '^ready' "$work/up.log"; then return; fi
			sleep 0.2
		done
		cluster=
		grep -q 'address already in use' "$work/up.log" || break
		rm -rf "$work/cluster"
	done
	fail "$(cat "$work/up.log")"
}

# show prints a command as a user would type it, and runs it.
show() {
	printf '\n$ quarry %s\n' "$*"
	"$quarry" "$@" >"$work/shown" || fail "that command failed"
	cat "$work/shown"
}

now() { date -u +%Y-%m-%dT%H:%M:%SZ; }

# ship sends a record of each service in every request, and keeps a copy of what was acknowledged.
ship() {
	order=0
	until [ -e "$work/stop" ]; do
		order=$((order + 1))
		for log in $logs; do
			outcome='"level":"info","msg":"done"'
			[ "$log $order" != "billing 20" ] || outcome='"level":"error","msg":"card declined"'
			echo "{\"time\":\"$(now)\",\"service\":\"$log\",\"order\":$order,$outcome}"
		done >"$work/request"
		[ "$order" != 20 ] || now >"$work/since"
		curl -qfsS --noproxy '*' --retry 5 -o /dev/null -u "shipper:$token" -H "Idempotency-Key: $order" \
			--data-binary "@$work/request" "http://$gateway/v1/ingest/shop"
		cat "$work/request" >>"$work/shipped"
		[ "$order" != 23 ] || now >"$work/until"
		sleep 0.4
	done
}

pieces() {
	"$quarry" stat --json "shop/$1.log" | sed -n 's/.*"extents":\([0-9]*\).*/\1/p'
}

# watch_repacks prints a row every three seconds, until each log has been repacked.
watch_repacks() {
	for log in $logs; do
		echo 0 >"$work/$log.pieces"
		printf '%-24s' "shop/$log.log"
	done
	echo
	for _ in $(seq "$max_rounds"); do
		sleep 3
		kill -0 "$shipper" 2>/dev/null || fail "shipping failed"
		[ -e "$work/shipped" ] || continue
		all_repacked=yes
		for log in $logs; do
			count=$(pieces "$log") mark=
			[ -n "$count" ] || fail "cannot stat $log"
			if [ "$count" -lt "$(cat "$work/$log.pieces")" ]; then
				mark=', repacked'
				: >"$work/$log.repacked"
			fi
			[ -e "$work/$log.repacked" ] || all_repacked=no
			echo "$count" >"$work/$log.pieces"
			printf '%-24s' "pieces: $count$mark"
		done
		echo
		if [ "$all_repacked" = yes ] && [ -s "$work/until" ]; then return; fi
	done
	fail "a log was never repacked"
}

echo "Starting a cluster: 3 meta nodes, 4 stores, a gateway and a repacker."
start_cluster
show bucket create shop
show bucket settings shop --ingest-key '{service}.log'
token=$("$quarry" key create shipper --right append --bucket shop --json | sed -n 's/.*"token":"\([^"]*\)".*/\1/p')

echo
echo "Shipping NDJSON to http://$gateway/v1/ingest/shop, with a key that can only append."
echo "Each write is durable, and at first a piece of its own. Within a minute the repacker merges them."
echo
ship &
shipper=$!
watch_repacks
: >"$work/stop"
wait "$shipper" || fail "shipping failed"
shipper=

echo
echo "One order went wrong. Find it by a pattern, and then see what happened at that time."
show grep -i declined shop/
grep -q '"order":20,' "$work/shown" || fail "the search missed it"
show cat shop/billing.log --since "$(cat "$work/since")" --until "$(cat "$work/until")"
grep -q declined "$work/shown" || fail "the read by time missed it"
if grep -q '"order":1,' "$work/shown"; then fail "the read by time began too early"; fi

echo
echo "A day of 100,000 older requests arrives late. A repack indexes them, so a search for one reads next to nothing."
awk 'BEGIN { srand(1); for (i = 0; i < 100000; i++) printf "{\"time\":%d,\"service\":\"web\",\"trace\":\"%07x%07x%07x%07x\",\"msg\":\"request served\"}\n",
	1700000000 + i * 0.864, rand() * 2^28, rand() * 2^28, rand() * 2^28, rand() * 2^28 }' >"$work/late"
curl -qfsS --noproxy '*' --retry 5 -o /dev/null -u "shipper:$token" -H "Idempotency-Key: late" --data-binary "@$work/late" "http://$gateway/v1/ingest/shop"
"$quarry" repack shop/web.log >/dev/null 2>&1 || "$quarry" repack shop/web.log >/dev/null # The first may lose to the repacker.
show grep --stats "$(sed -n '54321s/.*"trace":"\([^"]*\)".*/\1/p' "$work/late")" shop/ 2>"$work/stats"
cat "$work/stats"
grep -qF "$(sed -n 54321p "$work/late")" "$work/shown" || fail "the search by index missed it"
grep -q 'skipped [0-9.]* MiB' "$work/stats" || fail "the search used no index"
show grep --field service=web --by event --until 2023-11-15 --newest --limit 2 shop/

echo
echo "A retention lets the billing log only grow, for seven years after its last line. Not even this admin can change it."
show bucket rule 'shop/billing*' --retain 2555d --yes
printf '\n$ quarry truncate shop/billing.log 0\n'
if "$quarry" truncate shop/billing.log 0 2>"$work/refusal"; then fail "a retained log was emptied"; fi
cat "$work/refusal"
grep -q retained "$work/refusal" || fail "that was refused for another reason"
echo '{"service":"billing","msg":"day closed"}' | tee -a "$work/shipped" | "$quarry" append shop/billing.log >/dev/null || fail "a retained log did not grow"
show stat shop/billing.log

echo
for log in $logs; do
	grep "\"service\":\"$log\"" "$work/shipped" >"$work/$log"
	"$quarry" cat "shop/$log.log" | cmp - "$work/$log" || fail "$log differs from what was shipped"
	echo "Verified $log.log: all $(($(wc -l <"$work/$log"))) lines, byte for byte."
done
show status
echo
echo "Stopping the cluster and removing its files. To keep one, with its web console: quarry up"
