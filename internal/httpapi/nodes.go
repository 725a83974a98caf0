package httpapi

import "net/http"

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
	count, err := wholeNumber("count", x.query.Get("count"))
	if err != nil {
		return err
	}
	return x.Members.SetReplicas(x.r.Context(), int(count))
}
