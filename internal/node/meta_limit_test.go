package node

import "testing"

func TestAMetaNodesLimitKeepsItsStatedMemoryAndLeavesRoomForGarbage(t *testing.T) {
	const mib = 1 << 20
	for used := int64(0); used < 8<<30; used += 7 * mib {
		if limit := metaMemoryLimit(used); limit < used+96*mib || used < 800*mib && limit > 960*mib {
			t.Fatalf("with %d MiB in use, the limit is %d MiB", used/mib, limit/mib)
		}
	}
}
