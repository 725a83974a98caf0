package appends

import "fernhill.example/quarry/internal/base/flow"

// Ticket is the memory of a write that no goroutine waits for.
type Ticket struct {
	request request
	permit  flow.Permit
	stager  *Stager
}

// Begin is Commit for one write of up to SmallBytes, and never waits. It reports false where Commit would block, and with an error
// where it would refuse. Otherwise answered is called once, on any goroutine, and must not block. End must follow that.
func (s *Stager) Begin(t *Ticket, key flow.Key, w Write, answered func()) (begun bool, _ error) {
	r := &t.request
	*r, t.stager = request{answered: answered, key: key}, s
	r.plan(w)
	return s.admission.Begin(&t.permit, key, int64(CommandWeight*r.commandBytes+r.bytes), (*startedTicket)(t))
}

// startedTicket is a Ticket as its admission sees it.
type startedTicket Ticket

func (t *startedTicket) Start() {
	s := t.stager
	t.request.admittedAt = t.permit.Began()
	s.small.pacer.begin()
	s.enqueue(&t.request, &s.small, t.request.key)
}

// End gives up a write's place. The wait for it counts as latency, so that a gateway that lacks CPU sheds load.
func (s *Stager) End(t *Ticket) {
	s.small.pacer.end()
	t.permit.Release()
}
