package httpapi

import "slices"

// Operations names everything that can be asked for.
func Operations() []string {
	var names []string
	for _, offered := range routes {
		for _, route := range offered {
			names = append(names, route.name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
