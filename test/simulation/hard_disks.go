package simulation

import (
	"fmt"
	"io"
	"slices"

	"fernhill.example/quarry/internal/base/config"
)

// RunOnHardDisks is Run with stores of class hdd, and three SSDs beside them. Only their class tells them apart.
func RunOnHardDisks(seed uint64, log io.Writer) Result {
	return simulate(seed, log, func(c *cluster) error {
		for i, m := range c.with(config.Store) {
			m.Class, c.config.Founders[m.ID-1].Class = config.HDD, config.HDD
			if i < config.MinStores {
				c.addFounder(fmt.Sprint("store-ssd-", i+1), config.Store, m.Rack)
			}
		}
		return direct(c, endureFaults)
	})
}

// bulkStores returns the hard disks, or all stores if there are none.
func (c *cluster) bulkStores() []*machine {
	if hard := slices.DeleteFunc(c.with(config.Store), func(m *machine) bool { return m.Class != config.HDD }); len(hard) > 0 {
		return hard
	}
	return c.with(config.Store)
}
