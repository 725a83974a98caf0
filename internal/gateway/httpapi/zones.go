package httpapi

import (
	"maps"
	"slices"
)

// maxZonesBytes has room for thousands of racks.
const maxZonesBytes = 256 << 10

func (x *exchange) setZones() error {
	var body struct {
		Zones map[string][]string `json:"zones"`
	}
	if err := x.readJSON(&body, maxZonesBytes); err != nil {
		return err
	}
	if len(body.Zones) == 0 || slices.ContainsFunc(slices.Collect(maps.Values(body.Zones)), func(racks []string) bool { return len(racks) == 0 }) {
		return invalid(`the body must list one rack or more for each zone, as in {"zones": {"a": ["rack-1", "rack-2"]}}`)
	}
	x.audit.Describe(body)
	return x.Members.SetZones(x.ctx, body.Zones)
}

func (x *exchange) clearZones() error { return x.Members.SetZones(x.ctx, nil) }
func (x *exchange) giveUpZone() error { return x.Members.GiveUpZone(x.ctx, x.name) }
