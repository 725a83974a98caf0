package httpserver

import "net/http"

// AbandonBody ends the connection after the answer, unless the request's body has ended. It is for a body that may go
// on for days: its sender may read no answer before it is done, and then learns of a refusal only by a failed write.
func AbandonBody(r *http.Request) {
	if s := sessionOf(r); s != nil && s.body.err == nil {
		s.body.err = errBodyLeft
	}
}
