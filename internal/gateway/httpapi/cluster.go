package httpapi

import "net/http"

func (x *exchange) listNodes() error {
	list, err := x.Members.List(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, list)
}

func (x *exchange) drainNode() error   { return x.Members.Drain(x.ctx, x.name) }
func (x *exchange) undrainNode() error { return x.Members.Undrain(x.ctx, x.name) }
func (x *exchange) removeNode() error  { return x.Members.Remove(x.ctx, x.name) }

func (x *exchange) acceptLoss() error { return x.Members.AcceptLoss(x.ctx) }

func (x *exchange) setReplicas() error {
	count, err := x.number("count", 0)
	if err != nil {
		return err
	}
	return x.Members.SetReplicas(x.ctx, int(count))
}

func (x *exchange) status() error {
	return x.answerJSON(http.StatusOK, x.Inspector.Status(x.ctx))
}

func (x *exchange) fsck() error {
	result, err := x.Inspector.Fsck(x.ctx)
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, result)
}

func (x *exchange) pauseRepacking() error  { return x.Repacker.Pause(x.ctx) }
func (x *exchange) resumeRepacking() error { return x.Repacker.Resume(x.ctx) }
