package flow

// rememberedAsks bounds the keys of askers too.
const rememberedAsks = 4 * leastLimit

// askers counts the latest requests by key. Those of a queue that is served in order are a fair sample of the ones that still wait.
type askers struct {
	counts map[Key]int
	total  int
}

func (a *askers) note(key Key) {
	if a.counts == nil {
		a.counts = map[Key]int{}
	}
	a.counts[key]++
	if a.total++; a.total < rememberedAsks {
		return
	}
	a.total = 0
	for key, count := range a.counts {
		if a.total += count / 2; count < 2 {
			delete(a.counts, key)
		} else {
			a.counts[key] = count / 2
		}
	}
}

// hasShare reports whether a key has lately asked at least as often as the average one.
func (a *askers) hasShare(key Key) bool { return a.counts[key]*len(a.counts) >= a.total }
