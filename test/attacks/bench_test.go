package attacks_test

import (
	"strings"
	"testing"
	"time"

	"fernhill.example/quarry/client"
	"fernhill.example/quarry/internal/bench"
)

func TestNoAttackOfTheBenchmarkStopsAnotherKeyOrTheOperator(t *testing.T) {
	for _, attack := range bench.Attacks {
		if attack.Name == "unfinished-headers" {
			attack.Clients *= 3 // Without a limit, that many take more than the stated memory.
		}
		t.Run(attack.Name, func(t *testing.T) {
			cluster := start(t, attack.Clients)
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
		})
	}
}
