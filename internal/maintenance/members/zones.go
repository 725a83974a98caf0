package members

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"fernhill.example/quarry/internal/metadata/roster"
)

// SetZones puts racks into zones, given the racks of each. Without any, it takes all racks out of their zones.
// It returns once the moves have begun.
func (o Operator) SetZones(ctx context.Context, racksIn map[string][]string) error {
	set := &roster.SetZones{}
	for _, zone := range slices.Sorted(maps.Keys(racksIn)) {
		for _, rack := range racksIn[zone] {
			set.Racks = append(set.Racks, &roster.SetZones_Rack{Rack: rack, Zone: zone})
		}
	}
	check := func(current *roster.Roster) error { return current.CheckZones(set) }
	return o.changeZones(ctx, fmt.Sprintf("set to %q", racksIn), &roster.Command{Kind: &roster.Command_SetZones{SetZones: set}}, check)
}

// GiveUpZone ends the wait for a zone that is away: what its stores had is made anew in the other zones.
// Nothing is deleted, and each of its stores that comes back counts again.
func (o Operator) GiveUpZone(ctx context.Context, zone string) error {
	check := func(current *roster.Roster) error { return current.CheckGiveUp(zone) }
	return o.changeZones(ctx, "give up "+zone, &roster.Command{Kind: &roster.Command_GiveUpZone{GiveUpZone: zone}}, check)
}

func (o Operator) changeZones(ctx context.Context, action string, command *roster.Command, check func(*roster.Roster) error) error {
	current, err := o.Meta.RefreshRoster(ctx)
	if err != nil {
		return err
	}
	refusal := check(current)
	if refusal != nil {
		command.Kind = nil
	}
	current, done, err := o.change(ctx, action, "zones", command)
	if err != nil || done {
		return err
	}
	return cmp.Or(refusal, check(current), errOvertaken)
}
