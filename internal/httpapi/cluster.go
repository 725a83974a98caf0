package httpapi

import "net/http"

func (x *exchange) listNodes() error {
	list, err := x.Members.List(x.r.Context())
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, list)
}

func (x *exchange) drainNode() error   { return x.Members.Drain(x.r.Context(), x.name) }
func (x *exchange) undrainNode() error { return x.Members.Undrain(x.r.Context(), x.name) }
func (x *exchange) removeNode() error  { return x.Members.Remove(x.r.Context(), x.name) }

func (x *exchange) acceptLoss() error { return x.Members.AcceptLoss(x.r.Context()) }

func (x *exchange) setReplicas() error {
	count, err := x.number("count", 0)
	if err != nil {
		return err
	}
	return x.Members.SetReplicas(x.r.Context(), int(count))
}

func (x *exchange) status() error {
	return x.answerJSON(http.StatusOK, x.Inspector.Status(x.r.Context()))
}

func (x *exchange) fsck() error {
	result, err := x.Inspector.Fsck(x.r.Context())
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, result)
}

func (x *exchange) pauseRepacking() error  { return x.Repacker.Pause(x.r.Context()) }
func (x *exchange) resumeRepacking() error { return x.Repacker.Resume(x.r.Context()) }
