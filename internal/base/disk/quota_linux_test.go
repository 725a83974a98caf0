package disk

import "testing"

func TestAQuotaCountsAsTheDisksSize(t *testing.T) {
	t.Parallel()
	whole := Space{TotalBytes: 100 << 20, FreeBytes: 40 << 20}
	for name, test := range map[string]struct {
		quota quota
		want  Space
	}{
		"no limit":              {quota{usedBytes: 5 << 20}, whole},
		"a hard limit":          {quota{hardBlocks: 10 << 10, usedBytes: 4 << 20}, Space{10 << 20, 6 << 20}},
		"a lower soft limit":    {quota{hardBlocks: 10 << 10, softBlocks: 8 << 10, usedBytes: 4 << 20}, Space{8 << 20, 4 << 20}},
		"beyond the soft limit": {quota{softBlocks: 8 << 10, usedBytes: 9 << 20}, Space{8 << 20, 0}},
		"a fuller disk":         {quota{hardBlocks: 90 << 10, usedBytes: 1 << 20}, Space{90 << 20, 40 << 20}},
	} {
		if got := test.quota.limit(whole); got != test.want {
			t.Errorf("%s: the space is %+v, want %+v", name, got, test.want)
		}
	}
}
