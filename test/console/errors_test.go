//go:build tools

package console_test

import "testing"

func TestTheSignInRefusesWhatIsNoTokenAndGoesOnWorking(t *testing.T) {
	t.Parallel()
	cluster := shared.Get(t)
	p := visit(t, cluster)
	for _, typed := range []string{" ", "two words", "t\u20acken"} {
		p.await("(refusal.textContent = '', 'cleared')", "cleared")
		p.signIn(typed)
		p.awaitText("#refusal", "^That is not a token: ")
	}
	p.signIn(" " + cluster.AdminToken + " ")
	p.awaitText("#totals", "Nodes up")
}

func TestFailuresAreToldInPlainWords(t *testing.T) {
	t.Parallel()
	v := newLogPage(t, "failing")
	v.post("a.log?append", "line\n")
	v.await("(window.trueFetch = fetch, window.fetch = (...request) => (window.answer ?? trueFetch)(...request), 'set')", "set")
	const broken = "async () => new Response(new ReadableStream({pull: (body) => body.error(new TypeError('network error'))}))"
	for i, c := range []struct{ answer, listing, search string }{
		// The browser itself refuses a GET with a body, with the same kind of error as a request that finds no server.
		{"(url) => trueFetch(url, {body: 'x'})", "the gateway cannot be reached", "the gateway cannot be reached"},
		{"(url) => trueFetch(url, {signal: AbortSignal.abort(new DOMException('signal timed out', 'TimeoutError'))})", "the gateway did not answer in time", "the gateway did not answer in time"},
		{"async () => new Response('<html>\\n')", "the answer broke off, or is not a gateway's", "the answer is not a gateway's"},
		{"async () => new Response('{}', {status: 502})", "the gateway answered 502", "the gateway answered 502"},
		{broken, "the answer broke off, or is not a gateway's", "the answer broke off"},
	} {
		v.await("(window.answer = "+c.answer+", 'set')", "set")
		v.open("grep=line&prefix=" + "a.log"[:i+1])
		v.awaitText("#listed", "^"+c.listing+"$")
		v.awaitText("#log-note", ": "+c.search+"$")
	}
}
