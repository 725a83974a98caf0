package hot

// Bind tells the table that a name is bound to a link of a file, and that the binding says nothing else. It remembers that if the file is hot.
func (t *Table) Bind(name string, id, generation uint64) {
	if f := t.find(id); f != nil && f.name == name && f.generation == generation {
		if t.byName == nil {
			t.byName = map[string]*file{}
		}
		t.byName[f.name] = f
	}
}

// Unbind must follow any change to a name's binding.
func (t *Table) Unbind(name string) {
	delete(t.byName, name)
	t.named = nil
}

// Bound returns what Bind was told about a name, or zeros.
func (t *Table) Bound(name string) (id, generation uint64) {
	if t.named == nil || t.named.name != name {
		if t.named = t.byName[name]; t.named == nil {
			return 0, 0
		}
		*t.recentSlot(t.named.id) = t.named
	}
	return t.named.id, t.named.generation
}
