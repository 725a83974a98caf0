package httpapi

import (
	"net/http"

	"fernhill.example/quarry/internal/files"
)

func (x *exchange) listNodes() error {
	list, err := x.Members.List(x.r.Context())
	if err != nil {
		return err
	}
	return x.answerJSON(http.StatusOK, list)
}

func (x *exchange) changeNode() error {
	switch x.r.URL.RawQuery {
	case "drain":
		return x.Members.Drain(x.r.Context(), x.name)
	case "undrain":
		return x.Members.Undrain(x.r.Context(), x.name)
	default:
		return invalid("a node takes ?drain or ?undrain")
	}
}

func (x *exchange) removeNode() error { return x.Members.Remove(x.r.Context(), x.name) }

func (x *exchange) setReplicas() error {
	count, err := files.ParseNumber("count", x.query.Get("count"))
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
