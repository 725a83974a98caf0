package primed

// Encoder encodes records against its Primer. It never changes either.
type Encoder struct {
	*Primer
	// places has a position in the sample for each hash.
	places [1 << placeBits]uint16
	codes  [alphabets][256]code
}

// Train returns an Encoder whose codes suit some records. It uses at most MostSampleBytes of the sample,
// which should not have those records, or the codes would expect every later one to be found there whole.
func Train(sample []byte, records [][]byte, s *Scratch) *Encoder {
	e := &Encoder{Primer: new(Primer)}
	e.sampleBytes = copy(e.sample[:MostSampleBytes], sample)
	s.use(e.Primer)
	// The first of equal strings wins, so that few places are used often, and get short codes.
	for at := e.sampleBytes - 8; at >= 0; at-- {
		e.places[hash(s.window.word(at))>>(64-placeBits)] = uint16(at)
	}
	var seen [alphabets][256]int
	for _, record := range records {
		sequenceBytes, literalBytes := e.parse(record[:min(len(record), MostRecordBytes)], s)
		for i, symbol := range s.sequences[:sequenceBytes] {
			seen[i%columns][symbol]++
		}
		for _, symbol := range s.literals[:literalBytes] {
			seen[literals][symbol]++
		}
	}
	for a := range seen {
		e.codeLengths[a] = fit(&seen[a])
		e.codes[a] = codesOf(&e.codeLengths[a])
	}
	e.fillSymbols()
	return e
}
