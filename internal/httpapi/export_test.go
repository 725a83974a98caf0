package httpapi

// Operations names everything that can be asked for.
func Operations() []string {
	names := []string{batchOperation.name}
	for _, route := range fileRoutes {
		names = append(names, route.name)
	}
	for _, route := range clusterRoutes {
		names = append(names, route.name)
	}
	return names
}
