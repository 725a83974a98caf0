package config

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// NeedsZone reports whether a role keeps anything that is placed by zones.
func (r Role) NeedsZone() bool { return r == Store || r == Meta }

var zoneName = regexp.MustCompile(`^[\p{L}\p{N}][\p{L}\p{N}._-]{0,62}$`)

// CheckZoneNames refuses a name that could not stand in a command or a URL, and two that differ only in case.
func CheckZoneNames(zones ...string) error {
	spelt := map[string]string{}
	for _, zone := range zones {
		if !zoneName.MatchString(zone) {
			return fmt.Errorf("%+q is no name for a zone: use up to 63 letters, digits, dots, hyphens and underscores, and begin with a letter or a digit", zone)
		}
		if other := cmp.Or(spelt[strings.ToLower(zone)], zone); other != zone {
			return fmt.Errorf("the zones %q and %q would count as two: spell them alike, or rename one", other, zone)
		}
		spelt[strings.ToLower(zone)] = zone
	}
	return nil
}

// validateZones holds that all hosts of a plan have a zone, or none.
func (p Plan) validateZones() error {
	zoned := slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Zone != "" })
	if bare := slices.IndexFunc(p.Hosts, func(h Host) bool { return h.Zone == "" }); zoned >= 0 && bare >= 0 {
		return fmt.Errorf("host %s has a zone and host %s has none: give one to every host, or to none", p.Hosts[zoned].Host, p.Hosts[bare].Host)
	}
	return nil
}

// settleZones gives the members after the known ones the zones of their racks, and says why the zones do not nest.
func settleZones(members []Member, known int) error {
	zoneOfRack, zoneOfHost := map[string]string{}, map[string]string{}
	for i := range members {
		m := &members[i]
		if m.Removed {
			continue
		}
		host := strings.ToLower(m.Host)
		if i >= known {
			if err := m.settleZone(zoneOfRack, zoneOfHost[host], known == 0); err != nil {
				return err
			}
		}
		if m.Zone != "" {
			zoneOfRack[m.Rack] = m.Zone
		}
		if m.Zone != "" && !IsLoopback(m.Host) { // A cluster on one machine only pretends.
			zoneOfHost[host] = m.Zone
		}
	}
	return CheckZoneNames(slices.Sorted(maps.Values(zoneOfRack))...)
}

func (m *Member) settleZone(zoneOfRack map[string]string, ofHost string, founding bool) error {
	ofRack := zoneOfRack[m.Rack]
	switch m.Zone = cmp.Or(m.Zone, ofRack, ofHost); {
	case m.Zone != "" && len(zoneOfRack) == 0 && !founding:
		return fmt.Errorf(`%s would be in the zone %q, but the cluster has no zones: first give them to its racks, with "quarry zone set"`, m.Name, m.Zone)
	case m.Zone == "" && len(zoneOfRack) > 0 && m.Role.NeedsZone():
		return fmt.Errorf("%s would be in the new rack %q, and the cluster has zones: say in which that is, with --zone or the plan's zone", m.Name, m.Rack)
	case ofRack != "" && ofRack != m.Zone:
		return fmt.Errorf("the rack %q cannot be in both the zones %q and %q: give each zone's racks names of their own", m.Rack, ofRack, m.Zone)
	case ofHost != "" && ofHost != m.Zone:
		return fmt.Errorf("host %s cannot be in both the zones %q and %q", m.Host, ofHost, m.Zone)
	}
	return nil
}

// ErrOtherZones means that a plan gives existing nodes other zones than the authority has for them.
var ErrOtherZones = errors.New("the plan's zones are not the cluster's")

// WithoutZones returns a plan that leaves each host to its rack's zone.
func (p Plan) WithoutZones() Plan {
	p.Hosts = slices.Clone(p.Hosts)
	for i := range p.Hosts {
		p.Hosts[i].Zone = ""
	}
	return p
}

// checkPlannedZones refuses a plan that has other zones than the nodes that exist, and names the command that changes those.
func (p Plan) checkPlannedZones(members []Member) error {
	racksIn, differs := map[string][]string{}, false
	for _, m := range members {
		for _, h := range p.Hosts {
			if h.Zone != "" && h.Holds(m) && slices.Contains(h.Roles, m.Role) && !slices.Contains(racksIn[h.Zone], m.Rack) {
				racksIn[h.Zone], differs = append(racksIn[h.Zone], m.Rack), differs || h.Zone != m.Zone
			}
		}
	}
	if !differs {
		return nil
	}
	command := "quarry zone set"
	for _, zone := range slices.Sorted(maps.Keys(racksIn)) {
		command += " " + shellWord(zone+"="+rackList(racksIn[zone]))
	}
	return fmt.Errorf("%w, and changing those moves data. To do so, run this against the running cluster, and then try again: %s", ErrOtherZones, command)
}

// rackList is a line of CSV, as a rack's name may have a comma.
func rackList(racks []string) string {
	var line strings.Builder
	_ = csv.NewWriter(&line).WriteAll([][]string{racks}) // It cannot fail.
	return strings.TrimSuffix(line.String(), "\n")
}

var plainWord = regexp.MustCompile(`^[\w.,:=/-]+$`)

func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
