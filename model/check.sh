#!/usr/bin/env bash
# Checks each model exhaustively, then takes out one rule at a time, within the
# same bounds, and demands a counterexample. Needs spin and a C compiler.
#
#   model/check.sh                                    everything
#   model/check.sh slab.pml -DWITHOUT_TICKET          one run, with its counterexample
set -euo pipefail
cd "$(dirname "$0")"

# verify MODEL FLAG... prints the verifier's report.
verify() (
	model=$1
	shift
	scratch=$(mktemp -d)
	trap 'rm -rf "$scratch"' EXIT
	cp "$model" "$scratch"
	cd "$scratch"
	spin "$@" -a "$model"
	cc -O2 -w -DSAFETY -DNOFAIR -DMEMLIM=4000 -o pan pan.c
	./pan -E -n -m100000 -w25
	if [[ -f $model.trail ]]; then spin "$@" -t -p "$model"; fi
)

# expect holds|breaks MODEL FLAG...
expect() {
	local want=$1 got=inconclusive report
	shift
	report=$(verify "$@") || true
	if grep -q 'pan:1: assertion violated' <<<"$report"; then
		got=breaks
	elif grep -q 'errors: 0' <<<"$report" && ! grep -qiE 'not completed|too small' <<<"$report"; then
		got=holds
	fi
	printf '%-7s %10s states  %s\n' "$got" "$(awk '/states, stored/ {print $1}' <<<"$report")" "$*"
	[[ $got == "$want" ]] || { echo "FAIL: expected that it $want" && return 1; }
}

# bounds 'MODEL FLAG...' RULE... lists the runs for one set of bounds.
bounds() {
	local model=$1
	shift
	echo "holds $model"
	for rule; do echo "breaks $model -DWITHOUT_$rule"; done
}

runs() {
	bounds 'comeback.pml -DN=5 -DCANDIDATES=2 -DTERMS=2 -DENTRIES=1 -DRESTARTS=0 -DWIPES=1' EMPTY
	bounds 'slab.pml' \
		FENCE_CHECK DIGEST RECORD_FIRST TOMBSTONES CAUTION_AFTER_TIMEOUT \
		TICKET TICKET_BEFORE_SERIAL TICKET_ON_FENCE TICKET_ON_EXPIRY RENEWALS_ONLY_CLOSING \
		FENCE_BEFORE_RELEASE LIVE_BYTES FENCE_BEFORE_DELETE EVERY_SHARD HOLDS
	bounds 'slab.pml -DREADERS=1 -DSERIALS=1 -DCOMMITS=1' \
		WATERMARK PINS NOTE_BEFORE_ASKING LEASE_FOR_LAYOUT PIN_BEFORE_WATERMARK LEASES_ACROSS_FAILOVER
	bounds 'slab.pml -DTRASH -DSERIALS=1' HOLDS_FOR_TRASH NEW_ID_IN_TRASH
	bounds 'slab.pml -DTRASH -DREADERS=1 -DSERIALS=0' WATERMARK_AFTER_PURGE
	bounds 'slab.pml -DSILENCES=2 -DSERIALS=1' REPORTED_LENGTH LEAVING_BEFORE_REPORT STOPPING_THE_COPIES LATE_FENCES LATE_HOLDS
	bounds 'comeback.pml -DRESTARTS=0' \
		RULE_FOR_VOTES RULE_FOR_APPENDS RULE_FOR_READS NONCE FORGETTING_MATCH ONE_VOTE_A_TERM VOTES_FOR_ONE_INCARNATION
	bounds 'comeback.pml -DTERMS=2 -DRESTARTS=0 -DROLLBACKS=2' ONE_STALE_DISK
	bounds 'comeback.pml -DMARKS -DTERMS=2 -DRESTARTS=0 -DROLLBACKS=3' MARKED_ENDS MARKED_TERMS
	bounds 'comeback.pml -DVOUCHING -DMARKS -DELECTIONS=1 -DRESTARTS=0 -DROLLBACKS=2' MARKS_FOR_VOUCHING
	bounds 'comeback.pml -DPANEL -DRESTARTS=0 -DENTRIES=1' PANEL_FOR_VOUCHING LEAP SEAL SEAL_AFTER_LEAP REFUSING_EARLIER_TERMS FORK_CHECK
	bounds 'comeback.pml -DSTORES -DRESTARTS=0 -DENTRIES=1' WHOLE_PANEL
	bounds 'comeback.pml -DUNMOUNTED -DRESTARTS=0 -DENTRIES=1 -DELECTIONS=1' EMPTY_AS_ABSENT WHOLE_RECORDS
	bounds 'folders.pml' WAITING_FOR_OTHER_GROUPS WAITING_FOR_ABSENT_GROUPS MAJORITY_OF_FOLDERS
	bounds 'comeback.pml -DTERMS=2 -DRESTARTS=3'
	bounds 'comeback.pml'
	bounds 'witnesses.pml -DTAILS -DTERMS=2 -DROLLBACKS=1 -DWRITES=1'
	bounds 'witnesses.pml -DTAILS -DTERMS=2 -DCHANGES=0' EXTENDING SEALS ADOPTING WAITING_FOR_TAILS QUORUM_AGAINST_FORKS KEEPING_THE_RING BYTES_FOR_STAMPS
	bounds 'witnesses.pml -DTAILS -DTERMS=2 -DCHANGES=0 -DRECOVERIES=1'
	bounds 'witnesses.pml -DCHANGES=3' \
		QUORUM_FOR_WRITES QUORUM_FOR_READS WITNESSED_READS STAMPS CHECK_BEFORE_MOVING \
		OLD_PANEL_IN_CHANGE NEW_PANEL_IN_CHANGE WITNESSED_CHANGE LEAVERS_MEMORY
	bounds 'witnesses.pml -DCHANGES=3 -DCELLS' OLD_PANEL_IN_CHANGE NEW_PANEL_IN_CHANGE WITNESSED_CHANGE LEAVERS_MEMORY
	bounds 'witnesses.pml -DWIPES=1 -DROLLBACKS=1' REFILL_BEFORE_ROLLBACK
	bounds 'rounds.pml' LEAVING_AFTER_THE_READ NAMING_THE_GROUP ASKING_FOLLOWERS ASKING_STORES
	bounds 'rounds.pml -DTIME' CHECK_AFTER_THE_NOTICE LATEST_CHECK_FOR_AN_ENTRY ANSWER_BEFORE_THE_STAMP
	bounds 'rounds.pml -DTIME -DJITTER' MAJORITY_OF_ANSWERS NUMBERED_ANSWERS
	bounds 'members.pml -DCANDIDATE_BITS=2' ONE_CHANGE_AT_A_TIME
	bounds 'members.pml -DCANDIDATE_BITS=2 -DWITHOUT_UNKNOWN_INCARNATIONS_ANSWERS' VOTELESS_ANSWERS # Here either rule covers for the other.
	bounds 'members.pml -DENTRIES=2 -DROLLBACKS=2' ONE_STALE_DISK
	bounds 'members.pml -DN=5 -DFOUNDERS=5 -DFEWEST=5 -DENTRIES=1 -DROLLBACKS=2' UNKNOWN_INCARNATIONS_VOTES UNKNOWN_INCARNATIONS_ANSWERS
	bounds 'members.pml -DENTRIES=2' \
		KEEPING_BEFORE_DROP VOTELESS_OLD_DISKS VOTELESS_CANDIDATES OWN_ADMISSION COMMIT_INDEX_ON_DISK THREE_VOTERS
	bounds 'members.pml -DENTRIES=2 -DFOUNDERS=4'
}

if (($# > 0)); then
	verify "$@"
else
	export -f verify expect
	runs | xargs -L1 -P "${JOBS:-4}" bash -c 'expect "$@"' expect
	echo 'ok: every model holds, and every rule is needed'
fi
