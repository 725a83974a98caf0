package appends

import "fernhill.example/quarry/internal/base/flow"

// Ticket is the memory of a write that no goroutine waits for.
type Ticket struct {
	request request
	permit  flow.Permit
}

// Begin is Commit for one write of up to SmallBytes, and never waits. It reports false where Commit would wait or refuse.
// Otherwise answered is called once, on any goroutine, and must not block. End must follow that.
func (s *Stager) Begin(t *Ticket, key flow.Key, w Write, answered func()) (begun bool) {
	r := &t.request
	*r = request{answered: answered}
	r.plan(w)
	if t.permit, begun = s.admission.TryAcquire(key, int64(CommandWeight*r.commandBytes+r.bytes)); begun {
		r.admittedAt = t.permit.Began()
		s.small.pacer.begin()
		s.enqueue(r, &s.small, key)
	}
	return begun
}

// End gives up a write's place. The wait for it counts as latency, so that a gateway that lacks CPU sheds load.
func (s *Stager) End(t *Ticket) {
	s.small.pacer.end()
	t.permit.Release()
}
