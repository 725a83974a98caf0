package flow

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// The model is one plain queue for each key, and what each other key has been given while its first item has waited.
func TestTurnsKeepEachKeysOrderAndLetNoKeyWaitForAnothersQueue(t *testing.T) {
	type item struct {
		key            Key
		number, weight int
	}
	for seed := range uint64(50) {
		random, heaviest := rand.New(rand.NewPCG(seed, 0)), []int{1, 3, 100}[seed%3]
		var turns Turns[item]
		queues, passed, length := map[Key][]item{}, map[Key]map[Key]int{}, 0
		for number := range 5000 {
			if length == 0 || random.IntN(10) < []int{7, 3}[number/200%2] {
				next := item{Key(fmt.Sprint(random.IntN(1 + random.IntN(4)))), number, 1 + random.IntN(heaviest)}
				if len(queues[next.key]) == 0 {
					passed[next.key] = map[Key]int{}
				}
				turns.Push(next.key, next, next.weight)
				queues[next.key], length = append(queues[next.key], next), length+1
				continue
			}
			got := turns.Pop()
			if length--; got != queues[got.key][0] || turns.Len() != length {
				t.Fatalf("seed %d: got %v before %v, and %d of %d are left", seed, got, queues[got.key][0], turns.Len(), length)
			}
			queues[got.key], passed[got.key] = queues[got.key][1:], map[Key]int{}
			for key, queue := range queues {
				if passed[key][got.key] += got.weight; len(queue) > 0 && passed[key][got.key] > 2*(heaviest+turnWeight) {
					t.Fatalf("seed %d: key %s has waited for %v", seed, key, passed[key])
				}
			}
		}
	}
}
