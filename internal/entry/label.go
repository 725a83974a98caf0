package entry

// AfterChange returns what stays true of a label once the content has changed.
func (l *Label) AfterChange() *Label {
	switch {
	case len(l.GetFields()) == 0:
		return nil
	case l.Tag == "" && len(l.Sums) == 0 && len(l.Parts) == 0:
		return l
	}
	return &Label{Fields: l.Fields}
}

// AddPart notes one more part in a label that is still being made.
func (l *Label) AddPart(length int64) {
	if len(l.Parts) == 0 || l.Parts[len(l.Parts)-1].Length != length {
		l.Parts = append(l.Parts, &PartRun{Length: length})
	}
	l.Parts[len(l.Parts)-1].Count++
}

// FindPart returns where a part lies, counting from 1, and how many there are.
func (l *Label) FindPart(number int64) (from, to, count int64) {
	var offset int64
	for _, run := range l.GetParts() {
		if before := number - 1 - count; before >= 0 && before < run.Count {
			from, to = offset+before*run.Length, offset+(before+1)*run.Length
		}
		offset, count = offset+run.Count*run.Length, count+run.Count
	}
	return from, to, count
}
