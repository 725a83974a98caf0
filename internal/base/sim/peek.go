package sim

// Content returns what a file holds now, whatever ails its disk. It takes no time.
func (d *Disk) Content(name string) []byte {
	file := &d.cached[name].cached
	content := make([]byte, file.size)
	for i, s := range file.sectors {
		if offset := int64(i) * sectorBytes; s != nil && offset < file.size {
			copy(content[offset:], s[:])
		}
	}
	return content
}
