# Shortens the logs of failed stages to about "bytes" in all. Each failure gets its name and an equal share, for its first
# and its last lines. The nodes' warnings get what is left of that. A log that is not gotestsum's counts as one failure.

function begin(name) { names[++count] = name; own[count] = warnings[count] = 0 }

FNR == 1 {
	stage = FILENAME
	gsub(/^.*\/|\.log$/, "", stage)
	begin("=== FAIL: the stage " stage)
	whole = count
}
/^=== (FAIL|Errors)/ {
	if (count == whole) count-- # The summary repeats all that came before it.
	whole = 0
	begin($0 " in " stage)
	next
}
/^ *time=.* level=(INFO|DEBUG) |--- .*\.log$|^(ok |\? |DONE )|^ *$/ { next }
{ sub(/^[ \t]+/, "  "); line = substr($0, 1, 400) "\n" }
/^ *time=.* level=/ { warning[count, ++warnings[count]] = line; next }
{ lines[count, ++own[count]] = line }

function shorten(i, room,    first, last, head, tail, line) {
	for (first = 1; first <= own[i] && length(head) < room / 2; first++)
		head = head lines[i, first]
	head = substr(head, 1, room)
	for (last = own[i]; last >= first && length(head tail lines[i, last]) <= room; last--)
		tail = lines[i, last] tail
	if (last >= first) sub(/\n?$/, "\n  [...]\n", head)
	for (line = 1; line <= warnings[i] && length(head tail warning[i, line]) <= room; line++)
		tail = tail warning[i, line]
	return head tail
}

END {
	for (named = 0; named < count && bytes > 0; named++)
		bytes -= length(names[named + 1]) + 10
	for (i = 1; i <= named; i++) {
		text = bytes >= 60 * named ? shorten(i, int(bytes / named)) : ""
		printf "\n%s\n%s", names[i], text
	}
	if (named < count) printf "\n=== And %d more\n", count - named
}
