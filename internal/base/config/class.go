package config

import (
	"cmp"
	"fmt"
	"strings"
)

// Class is the kind of disk under a store. The empty class counts as SSD.
type Class string

// The classes.
const (
	SSD Class = "ssd"
	HDD Class = "hdd"
)

// UnmarshalText reads a class from a plan, a flag or an identity.
func (c *Class) UnmarshalText(text []byte) error {
	class := Class(strings.ToLower(strings.TrimSpace(string(text))))
	if class != SSD && class != HDD {
		return fmt.Errorf("class %q is neither ssd nor hdd", text)
	}
	*c = class
	return nil
}

// MarshalText is the reverse of UnmarshalText.
func (c Class) MarshalText() ([]byte, error) { return []byte(c), nil }

// Of returns the class that a node of a role has with this setting: none, unless it is a store.
func (c Class) Of(role Role) Class {
	if role != Store {
		return ""
	}
	return cmp.Or(c, SSD)
}

// recorded is Of as files have it. They leave out the default, and so stay readable for older programs.
func (c Class) recorded(role Role) Class {
	if c.Of(role) == HDD {
		return HDD
	}
	return ""
}
