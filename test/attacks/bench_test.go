package attacks_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench"
	"fernhill.example/quarry/test/testcluster"
)

func TestNoAttackOfTheBenchmarkStopsAnotherKeyOrTheOperator(t *testing.T) {
	for _, attack := range attacks() {
		t.Run(attack.Name, func(t *testing.T) { withstand(t, start(t, attack.Clients), attack) })
	}
}

func attacks() []bench.Attack {
	all := slices.Clone(bench.Attacks)
	for i := range all {
		if all[i].Name == "unfinished-headers" {
			all[i].Clients *= 3 // Without a limit, that many take more than the stated memory.
		}
	}
	return all
}

// withstand runs an attack, and checks all of the benchmark's conditions but speed.
func withstand(t *testing.T, cluster *testcluster.Cluster, attack bench.Attack) {
	t.Helper()
	runner := bench.Bench{
		Cluster: client.Cluster{Gateways: cluster.Gateways, Token: cluster.Token, AdminToken: cluster.AdminToken},
		Keep:    true, Progress: func(string, ...any) {},
	}
	scenario := bench.UnderAttack{Attacks: []bench.Attack{attack}, Rate: 50, Duration: 6 * time.Second, Files: 20_000, Pieces: 20_000}
	report, err := runner.Run(t.Context(), scenario)
	if err != nil {
		t.Error(err)
	}
	for _, condition := range report.Conditions {
		if !condition.Met && !strings.HasSuffix(condition.Name, bench.PromptUnderAttack) {
			t.Errorf("not met: %s: %s; %q", condition.Name, condition.Detail, report.Notes)
		}
	}
}
