package simulation

import "fmt"

// checkRepeats holds that a key's first success is the answer to each repeat,
// whatever has become of the name since.
func (r *record) checkRepeats() error {
	for _, o := range r.operations {
		for _, again := range o.repeats {
			if !again.conclusive() {
				continue
			}
			if !again.info.EqualVT(o.info) {
				return fmt.Errorf("a repeat got another answer, {%v} %v, than %v", again.info, again.err, o) //nolint:errorlint // Not a cause.
			}
			r.exercised["check: repeat of a success"]++
		}
	}
	return nil
}
